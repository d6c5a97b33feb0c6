Model-written.

# One node stalled a backup or a restore, and tasks outlived their command (CH3)

| | |
|---|---|
| Found by | Model-written testers, with six scripts. The delayed deletion below was found by reading, during the fix. |
| Symptom | With one node's mount hung, `backup create` and `backup restore` never ended and named no node; the restored keys refused writes meanwhile. Nodes with a silent store, or in the site that had lost a link cut, got the same tasks until the snapshot expired, five times. Nodes wrote for 38 s after their command was killed. One task took over 600 MB with values of 8 MiB. |
| Cause | The dispatcher took each reply to a poll for progress, but the event loop answers also while the task's thread is blocked. Only a page request renewed the snapshot. The stop token reached the merge loop, but not the importer's queue or the retries of busy refusals. That queue was bounded by count. |
| Fix | A task counts its calls to the cluster and its reads of the store. The dispatcher moves it once that count has stood still for `--timeout`, names the node, and renews the snapshot meanwhile. One guard precedes each call of a restore task, and fails once the task is stopped. The queue holds 32 MiB. [backup-task-progress.md](../decisions/backup-task-progress.md) has the options. |
| Second bug | The pass that frees space on full disks deletes records that a later pass writes again. Its batch read the record's version only when it was sent, so a delayed batch of a moved task would have deleted the restored value. It now deletes only the version that its scan saw. No release had that pass. |
| Cost | A hung node delays a command by one or two timeouts. `import` has at most 32 MiB in flight, where it had 64 rows of any size. A node stops a task after 12 s without a poll instead of 15 s. |
| Limits | A commit that was sent before the stop may still be applied; it writes only the backup's state, and the owners refuse it once the restore has ended. A thread that is blocked in the kernel keeps one of the node's 8 slots until the mount answers. |
| The command's own access | A hung directory stopped the command for good; S3 already had a timeout of 30 s without a byte. Each call to a directory now runs on its own thread, and fails after `--store-timeout`, 120 s by default, or a listing after ten times that. The option exists because a slow store must stay usable. It costs a thread per call, and a copy of each written object. A backup of format 2 or 3 is only probed once. |
| Its regression | A model-written tester hung `fsync`. The follower retried its segment, lost against its own timed-out write, and exited as if another process were writing. Every call now fails while such a write runs (`NoCallPassesAWriteThatHasTimedOut`). |
| Tests | `tests/net/restore_task_test.cc`; `tests/api/test_task_faults.py`, with seeded hangs, cuts and kills; `ReadOfAHungDirectoryTimesOut` and `test_backup_commands_leave_a_hung_directory`. |

## Related leads

| Lead | Verdict |
|---|---|
| Nothing deletes a killed writer's `*.tmp` files | Confirmed: they also kept their directories after retention. They now go with the last object of their directory (`DirectoryObjectStoreTest`). In a snapshot backup, and in the location's top directory, they stay until the operator deletes the backup. |
| `RequestTimeTooSkewed` ends the follower | Confirmed as a final error with a mock store. It is now retried (`S3RetryTest`). |
| `ExpiredToken` ends the follower | True, and kept. The token comes from the environment, so no retry can succeed. The unit restarts the follower after 5 s, and reads its `EnvironmentFile` again. |
| Parts are misassigned if a keyspace was added after a split, and one may delete records as extra | Refuted as a loss, by reading only. The first pass writes nothing, and reads every key of every part. A foreign key puts its keyspace into `undivided_keyspaces`, and the writing pass then uses no parts there. Such a restore is still slower. |
