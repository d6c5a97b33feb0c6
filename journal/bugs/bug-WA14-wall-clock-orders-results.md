# WA14: four results depended on a wall clock

Model-written. Found by reading [every use of the wall clock](../decisions/wall-clocks.md). None was reproduced on real processes.

| Effect of a wrong clock | Fix | Test |
|---|---|---|
| Two scrubs of one epoch were told apart and ordered by their second. A result could pass for the previous one, or a recovery of the controllers could keep the older one. | `ScrubResult.sequence` | `OutlinePlanner.OrdersTheScrubsOfOneEpochWithoutTheirTimes` |
| An open lost period ended at the controller's time, so status could show too short a period. | It ends at the highest timestamp that a node reports. | `ControllerClockTest` |
| `accept-loss` took the controller's time of the degradation, or of the cluster's creation, as proof of a copy's age. | `degraded_since_timestamp`. A creation time in the nodes' future is ignored. | `ControllerClockTest` |
| `audit --since` skipped a file by its modification time, which a step back had lowered. | An append never lowers it. | `ReadLogSearchTest.FindsALineFromBeforeTheClockSteppedBack` |

**Rejected.** Raising a scrub's time above the previous one's needs no field, but a time in the future makes a scrub due, so they would never end.
Taking `degraded_since_seconds` from the nodes would have falsified the duration of a degradation, which the controller measures by its own clock. Reading every rotated file would make `--since` useless as a limit.

**Limits.** Release 0.3.0 ignores both fields, so what its processes record keeps the former behaviour.
A creation time that was ahead counts again once the nodes' timestamps have passed it; that matters only for a copy that fell behind before then.
A request that spans the step itself is logged with its earlier time, which can exceed the file's. The search misses it if that file is rotated before the clock has caught up.

**Cost.** Up to 11 bytes in a volume's row for each field, and two `fstat` calls for each batch of read log lines.
