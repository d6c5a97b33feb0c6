Model-written.

# A base was planned with a lost keyspace

| | |
|---|---|
| Found by | A model that tested the operator's tools. |
| Symptom | `backup follow` exited with 1 at every start. |
| Cause | The plan used every keyspace that the catalog had ever listed. |
| Fix | It uses the keyspaces of a confirmed map. An unfinished base with a lost keyspace is replaced. |
| Test | `test_backup_continues_without_a_discarded_keyspace`. |
| Cost | One more call when a base is resumed. |
