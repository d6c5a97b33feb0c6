Model-written.

# With two continuous backups, a stopped one was never reported

| | |
|---|---|
| Found by | A model that tested monitoring. |
| Symptom | Two followers with the default name shared one row of the status, which stayed `HEALTH_OK` after one was killed. |
| Cause | The name alone identified a backup. |
| Fix | A report carries the repository's id. Another repository with a name in use gets its own row, with a suffix. A row of 0.2.0 goes to the first id that reports its name. |
| Rejected | Refusing the second follower would stop a backup that ran under 0.2.0. |
| Test | `test_backups_with_one_name_have_a_status_each`. |
| Cost | After a move to a new location, the former one needs `backup forget`. |
| Same mistake | [B36](bug-B36-repository-copy-shares-status.md), for a copy of a repository. |
