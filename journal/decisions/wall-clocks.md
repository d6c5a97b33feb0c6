# Where the wall clock is used

Model-written, after [LD1](../bugs/bug-LD1-reused-value-file.md). The rule: no identity or order comes from the wall clock.
The list is from a search of `src/` for `wall_micros`, `system_clock`, `CLOCK_REALTIME`, `time(` and modification times, and for the stored fields that those feed. The verdicts come from reading, unless they name a test.

## Fixed

| Place in 0.3.0 | Use | Now |
|---|---|---|
| `storage/value_log.cc` | A value file's number. A reused one lost values. | Above all stored numbers (`VolumeModelTest`). |
| `transaction/staging/value_sender.h` | The first transfer id. After a restart, a late acknowledgement could match another transfer, which costs a resend. | From the random process id. It has no test. |
| `admission/write_turn.h` | The order of claims. A node whose clock was ahead lost every turn. | One above the highest claim seen (`AdmissionTest`). |
| `controller/etcd/supervisor_recovery.cc` | A recovery's generation | [LD4](../bugs/bug-LD4-concurrent-recoveries-fork-map.md) |
| `backup/job_undo.cc`, `backup/snapshot_backup.cc`, `cli/backup_commands.cc` | A job's begin version, and a snapshot's version | They no longer read the wall clock. |
| Scrub results, lost periods, the evidence of `accept-loss`, and the search of read logs | [WA14](../bugs/bug-WA14-wall-clock-orders-results.md) | They use a sequence number, the nodes' timestamps, and a modification time that never decreases. |

## Correct

| Place | Use | Why |
|---|---|---|
| `transaction/hybrid_clock.cc`, `node/node.cc` | The median clock raises timestamps. | Their order comes from locks and logs (`WallClockTest`). |
| `controller/controller.cc` | `creation_micros` tells apart two clusters with one id. | A collision needs the same microsecond in a second creation. |
| `node/request_monitor.cc` | A request's id | It only locates log lines, and is unique within a process. |
| `storage/disk_verifier.cc`, `scan/replica_scrubber.cc` | When a pass is due | A time in the future starts one. A smaller step delays it by less than two intervals. |
| `controller/feed_retention.cc`, `degradation_timer.h` | The age of a member, and of a degradation | They only time a move, and bound a time in the future. |
| `scan/scan_coordinator.cc` | Whether an expired token may restart | The restart verifies the returned records. |
| `feed/change_position.cc` | Whether an unknown volume may be a recent split | It only delays the controllers' verdict. |
| `backup/backup_restore.cc` | The age of a backup's outcomes | The cluster's clock must agree. |
| `backup/backup_follower.cc` | When a base is due, and the retention | They are calendar periods, and no identity or order. The effect of a large forward step on retention was not tested. |
| `node/authenticator.cc`, `cli/maintenance_commands.cc` | A token's expiry | It is a calendar time. |
| `net/accept_backlog.cc`, `admission/latency_limit.cc` | A phase that nodes share | Skew costs only efficiency. |
| `net/polled_socket.cc` | A delay against the kernel's receive time | It is a measurement. |
| `cli/import_export_commands.cc` | Whether a file has changed | It compares for equality, with the inode and the size. |
| `read_log.cc`, `service_monitor.cc`, `incident_recorder.cc`, `map_writer.cc`, `recovered_map.cc` | Times that are displayed | Events keep the map's order. |
