Model-written.

# A restore that changed no record ended before its comparison of outcomes

| | |
|---|---|
| Found by | A model that tested restores. |
| Symptom | A backup taken during such a restore lacked its marks. A third cluster that restored this backup and a later one confirmed a commit that a rollback had discarded. |
| Cause | `end_version` came from the commits of records only. Without any it was `begin_version`, so the restore counted as finished at the version of the backup. |
| Fix | After its last comparison, a restore opens a snapshot of all volumes of its keyspaces. `end_version` is at least that snapshot's version. |
| Rejected | The versions of the restore's own batches: a concurrent restore may have written the mark. A snapshot of the range: a prefix with a key tag covers one volume. |
| Test | `test_backup_during_a_restore_without_changes_does_not_confirm_a_discarded_commit`. |
| Cost | One more snapshot per restore. A write in the range during the comparison counts as concurrent with the restore even if no record changes, so its resend gets `failed_precondition`. |
