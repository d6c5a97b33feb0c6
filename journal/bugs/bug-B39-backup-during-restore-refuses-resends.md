Model-written.

# A backup taken during another prefix's restore got valid resends refused

| | |
|---|---|
| Found by | A model that tested restores. |
| Symptom | A cluster was backed up while a restore stored another cluster's outcomes. After a restore of that backup, resends of the other cluster's commits got `failed_precondition`, although their writes were in effect. |
| Cause | Whether a backup brings the source of a nested restore was decided by that restore's current `lacks_outcomes`, not its value at the backup's version. The outcomes that the backup lacked were marked as lost. |
| Fix | `Restore.outcomes_version` is the version of a snapshot between the restore's import of outcomes and its first record. A backup or moment with a lower version does not bring the source. A list in which a nested restore has stored its outcomes also replaces one in which it has not. |
| Tests | `test_backup_during_another_restore_does_not_refuse_its_resends`, `BackupBringsAnUnfinishedRestoreOnlyOnceItsOutcomesAreStored`. |
| Cost | A restore into another cluster opens one more snapshot, and takes 10 more bytes in the cluster map. |
