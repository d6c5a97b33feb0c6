Model-written.

# A backup had a new keyspace's records without its outcomes

| | |
|---|---|
| Found by | A model that tested the operator's tools. |
| Symptom | With one node isolated, 8 of 28 backups lacked the outcomes of a keyspace that was added meanwhile. After a restore, a resend applied twice. |
| Cause | The keyspaces came from `GetRoutes`, which any node answers from an unconfirmed map, and from before the snapshot. A restore chose the keyspaces of its outcomes from `GetRoutes` too. |
| Fix | `ListRestores`, which needs a confirmed map, also lists the keyspaces. A backup calls it after opening the records' snapshot, and a restore before storing outcomes. |
| Test | `BackupHasTheOutcomesOfAKeyspaceThatTheRoutesLack`. |
| Cost | One more call for each backup. |
