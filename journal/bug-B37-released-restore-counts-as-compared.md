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
| Remains | `RestoreGuard::combine_absences` makes the same assumption. If the discarded commit wrote two keyspaces, 0.2.0 restored one of them from both backups, and this release restores the other from the later backup, the resend is still confirmed. |
