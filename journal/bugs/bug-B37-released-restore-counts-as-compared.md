Model-written.

# A restore by release 0.2.0 counted as a comparison of outcomes

| | |
|---|---|
| Found by | A model that tested restores. |
| Symptom | 0.2.0 restored backups from both sides of a rollback. After an upgrade, a restore of another prefix of the later backup made the cluster confirm a discarded commit. |
| Cause | A restore marked no outcome for a backup that a finished restore had brought before, on the assumption that the latter had done so. 0.2.0 compared no outcomes. |
| Fix | A backup counts as compared only if every restore through which it came is finished and has an id with a checksum, which the command of 0.2.0 does not generate. |
| Rejected | Dropping such backups from `SourceBackups::finished`: nodes would take an outcome's absence from another keyspace for a loss, and refuse valid resends after a 0.2.0 restore of several keyspaces. |
| Test | `BackupThatAnEarlierReleaseRestoredIsStillCompared`, also for a restore that is nested in a backup. |
| Cost | The additional marks. |

## The same assumption across keyspaces

| | |
|---|---|
| Symptom | The discarded commit wrote two keyspaces. 0.2.0 restored one from both backups, and either release restored the other from the later backup. The resend was confirmed. |
| Cause | `RestoreGuard::combine_absences` took the unmarked copy in the first keyspace as evidence that the later backup has the commit. |
| Fix | A backup that was never compared with a copy is uncertain if it was restored in a mutated keyspace that has no copy. A helper's rerun with other keys may not read that keyspace, so for it the backup is uncertain if this release restored it there, and another backup can have brought the copy. |
| Tests | `EarlierReleaseRestoredBothBackupsInOneKeyspace`, and `RestoresOfBothReleasesKeepAnIntactCommit` for valid resends. |
| Cost | After such restores by both releases, that rerun gets `failed_precondition` instead of `already_exists` even without a rollback. |
