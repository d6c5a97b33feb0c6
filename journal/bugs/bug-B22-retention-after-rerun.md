Model-written.

# An interrupted restore stopped retention for 30 days

| | |
|---|---|
| Found by | A model that tested the operator's tools. |
| Symptom | After a restore was interrupted and its rerun finished, the backup kept every base since. |
| Cause | A rerun has a new id, so the first entry never got an end version. |
| Fix | Retention shares the rule of the restore log: a later finished restore of the same keys ends an unfinished one. |
| Tests | `RestoreRetentionTest.LaterRestoreOfItsKeysEndsAnInterruptedOne` fails without the fix. |
| Cost | None. A restore that is never rerun still keeps its moment for 30 days. |
