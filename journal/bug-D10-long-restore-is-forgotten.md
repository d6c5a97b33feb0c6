# A restore that runs for over 27 hours is forgotten, and fails at its end

Model-written. Found by a model that tested long-running clusters. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/aging/long_restore_is_forgotten.py`. No fix has been merged.

**Promises:** R7, R9. `performance.md:100` gives five to ten days for a restore, and `continuous-backup.md:98` suggests parallel restores of disjoint prefixes.

**Steps:** restore `north/`. SIGSTOP stretches it to 28 hours of the cluster's clocks (`clock_shim.c`). Restore `south/` meanwhile, and let the first restore end.

**Expected:** it stays recorded as unfinished, and exits with 0.
**Got:** `ListRestores` omits it while it runs. It exits with 3: "there is no restore with id ...; a later run has replaced it".

**Repeated:** 2 of 2. Control (20 hours): passes.

**Cause:** `restore_history.cc:47` judges an unfinished restore by its `begin_version`. The next `BeginRestore` deletes it (`restore_changes.cc:61`), so `FinishRestore` fails (`:87`).

**Same mistake:** by reading, R9's `failed_precondition` also ends after 27 hours (`restore_guard.cc:41`), while the restore still overwrites records. See `reverted_payment_is_committed_again`.
