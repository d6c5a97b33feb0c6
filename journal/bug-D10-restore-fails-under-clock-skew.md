# With milliseconds of clock skew, a restore into a new cluster keeps failing

Model-written. Found by a model that tested backup and restore. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/backup/restore_fails_under_clock_skew.py`. No fix has been merged.

**Promises:** R4, R7 (a rerun continues). Ordinary clock skew; this is disaster recovery.

**Steps:** back up 30,000 one-put transactions. Restore repeatedly into a new cluster where one node's wall clock is ahead.

**Got:** exit 3: `transactionId "\0outcomes.1799443890941650" was already used for a different request`. **Expected:** exit 0.

**Failed runs by offset:** 1 s, 47 of 50; 100 ms, 19 of 20; 20 ms, 12 of 20; 5 ms, 1 of 20; 2 ms, 2 of 20. Control (0): 0 of 50. That is with only 15 batches; a real day has thousands.

**Cause:** `src/node/restore_guard.cc:125` builds the `PutOutcomes` id from the hybrid clock alone. Lagging nodes count up from the same heartbeat timestamp, so they generate equal ids. `src/client/restore_session.cc:42` does not retry that error, and outcomes precede all records.

**Reruns make no progress (by reading):** `restore_session.cc:61` skips only byte-equal outcomes, but `restore_guard.cc:134` has added the origin, so each run sends all of them again.
