Model-written.

# A rerun completed an old snapshot, and a partial restore created all tokens (WA6)

Both were found by a model-written tester.

| | An old snapshot | Early tokens |
|---|---|---|
| Symptom | A rerun of `backup create` exited with 0 and a snapshot of any age. | After `restore north/ --with-configuration`, a token for `south/` read an empty keyspace. |
| Cause | Only a failing scan showed the age, and a backup with all its chunks scans nothing. | Only the run's own keyspaces counted as unfinished. |
| Fix | A rerun resumes only if a page remains, because that page proves that the snapshot is in use. | A token is created once the map shows a finished restore as the latest of every key that it can read. The command names the others. |
| Rejected | An age limit: a large backup's snapshot is days old, and no clock can be trusted. | |
| Cost | A command that is killed after its last chunk starts again. | A backup of a prefix restores no token that reads beyond it, until those keys are restored too. |
| Test | `InterruptedBackupCommandTest.CreateLeavesOneCompleteAndRecentSnapshot` | `RestoredConfigurationTest` |
