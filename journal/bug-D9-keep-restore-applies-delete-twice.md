# After `restore --existing keep`, a resent delete runs twice and destroys a later write

Model-written. Found by a model that tested backup and restore. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/backup/keep_restore_applies_delete_twice.py`. No fix has been merged.

**Promises:** G11, B4, R8. Plain use, no fault. R8's condition ("with `keep`, only deletes count as reverted") mentions it, but here no delete was reverted.

**Steps:** `backup create`. Put `north/hold/1042`; delete it as `lift-hold-1`; put it again ("court order", acknowledged). `backup restore --existing keep`, which reports "0 missing records written". Resend `lift-hold-1`.

**Got:** the resend commits under a new version, and the acknowledged record is **gone**. **Expected:** the stored outcome, and the record stays.

**Repeats:** 4 of 4. Control (no restore): the record stays.

**Cause:** `src/cluster/restore_history.cc:26` counts every delete between the backup and the restore as reverted, although `keep` writes only keys that are in the backup and absent now. `src/node/restore_guard.cc:96` then runs the transaction again. This applies to every delete in the restored range.

**Same mistake (by reading):** a fully intact transaction with a put and a delete gets `failed_precondition` (`restore_guard.cc:90`) instead of its outcome; `GetTransaction` (line 113) reports the delete committed while its resend runs again.
