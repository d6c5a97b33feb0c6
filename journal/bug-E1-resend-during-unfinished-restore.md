# A resend is answered COMMITTED although an unfinished restore has overwritten its write

Model-written. Found by a model that tested backup and restore. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/backup/resend_during_unfinished_restore.py`. No fix has been merged.

**Promise:** R9 (a resend concurrent with a restore, or in an unfinished one, gets `failed_precondition`).

**Steps:** start `backup restore --existing replace`. After it has begun, commit `office17-1`, which puts a key that the restore then overwrites. Kill the restore. Resend `office17-1`.

**Got:** `OUTCOME_COMMITTED`, while the record holds the backup's value. **Expected:** `failed_precondition`.

**Repeats:** 3 of 3. Control (the restore finishes): `failed_precondition`.

**Cause:** `src/cluster/restore_history.cc:28` tests `write.version <= restore.end_version()`, and `end_version` is 0 while the restore runs or stays interrupted, so every concurrent write is `kInEffect`. Line 33 handles 0, but only for earlier writes. By reading, the same answer is given for the hours that a real restore runs, and by `GetTransaction` (`restore_guard.cc:113`).

**For the fix:** resends of the restore's own batches take this path too, and must keep succeeding.
