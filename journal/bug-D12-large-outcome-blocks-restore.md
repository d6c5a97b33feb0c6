# One valid transaction makes a backup unrestorable in a new cluster

Model-written. Found by a model that tested backup and restore. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/backup/large_outcome_blocks_restore.py`. No fix has been merged.

**Promises:** R4, R7, A8. No fault, but a large transaction; any writer token can send it.

**Steps:** commit 9,000 adds with `returnValue` on keys of 1,000 bytes, which is within every limit. `backup create` and `verify` exit 0. `backup restore` into a new cluster.

**Got:** exit 3 on every run: "the outcome of ... is too large". An unrelated record of another keyspace is not restored. **Expected:** exit 0.

**Repeats:** 3 of 3. Control (keys of 800 bytes): restores.

**Cause:** the stored outcome holds every result's key (`commit_coordinator.cc:190,223`), here 9 MB. `src/node/request_validation.cc:117` refuses an outcome over `kMaxValueBytes` (8 MiB), and `backup_restore.cc:174-179` stops before the first record. No option skips outcomes, except `--into`.

**Same mistake (by reading):** `restore --at` of any moment for which the backup holds that outcome.
