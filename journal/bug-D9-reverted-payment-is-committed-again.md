# 27 hours after a restore, reverted transactions are reported as committed

Model-written. Found by a model that tested long-running clusters. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/aging/reverted_payment_is_committed_again.py`. No fix has been merged.

**Promises:** R8, B1.

**Steps:** back up, commit an add of 100, and restore with `--existing replace`. `GetTransaction` answers `OUTCOME_NOT_FOUND`. After 28 hours, as after a weekend, look the transaction up and replay it. No fault is injected; `clock_shim.c` advances all processes' clocks equally.

**Expected:** `OUTCOME_NOT_FOUND`; the replay applies, balance 100. An expired id would give the same.
**Got:** both calls answer `OUTCOME_COMMITTED`, and the balance stays 0. The acknowledged replay is lost.

**Repeated:** 4 of 4, one of them in an exploratory script. Control (20 hours): passes.

**Cause:** a restore stops counting after 27 hourly samples (`restore_history.cc:47`), on the assumption that earlier outcomes are gone. But they stay until a compaction reaches them (`rocksdb_options.cc:37`, `:209`), and no reader checks their age (`attempt_records.cc:51`, `read_coordinator.cc:38`). `restore_guard.cc:41` and `:102` then bypass the check.

**Same mistake:** `restore_changes.cc:61` deletes such restores from the map, and `restore_history.cc:54` omits them from backups, which still copy the outcomes. Hiding expired outcomes alone would make `replay_after_restore_applies_twice` occur without a compaction.
