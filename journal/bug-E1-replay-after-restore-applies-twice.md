# A payment that is replayed after a restore applies twice

Model-written. Found by a model that tested long-running clusters. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/aging/replay_after_restore_applies_twice.py`. No fix has been merged.

**Promises:** G11, R8 ("runs once").

**Steps:** back up, and commit an add of 100. After 28 hours, restore with `--existing replace` and replay the transaction: balance 100. Delete unrelated records, so that the volume compacts. Resend, 10 s after the replay. No fault is injected; `clock_shim.c` advances all processes' clocks equally.

**Expected:** the replay's version, balance 100.
**Got:** a new version, balance 200.

**Repeated:** 3 of 3. Control (20 hours): passes.

**Cause:** the replay's outcome is stored as `ID\0` + `1`, and is reached only through the first outcome (`restore_guard.cc:43`, `:97`). That one is already expired, so any compaction drops it (`rocksdb_options.cc:37`). The resend then finds run 0 unused.

**Same mistake:**
- `look_up_run` (`restore_guard.cc:103`) answered `OUTCOME_NOT_FOUND` for a replay that had committed 5 hours earlier.
- A different request that first used a freed id at hour 23 got `already_exists` at hour 28, and applied twice after a compaction (one run).
- By reading: `moment_source.cc:39` restores run 1 without run 0.
