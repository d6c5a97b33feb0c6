# Slow node stops reads

Model-written. Found by a model that tested failover. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/failover/slow_node_stops_reads.py`. No fix has been merged.

**B8, F8, with a documented setting.** One slow node stops the reads of every volume that has a copy on it.

Steps: set only `timing.suspicion_timeout_ms = 1000`. Run `fault delay node:north-01 --latency-ms 450`.

Got: 28 of 42 volumes are stopped, and 10 of 12 keys are unreadable for the 35 s observed. The node is not evicted.
Expected: it is evicted, or the setting is refused.

Repeats: 2 of 2. Control (default timing): all keys are readable.

Cause: reads need a lease from every member, valid for 90% of `lease_duration` from the request, while a peer counts as reachable for `suspicion_timeout` (`lease_table.cc`, `handle_echo` and `has_leases`). A slow node keeps its memberships, and the controller takes no action on `stopped_volumes`.

With default timing the window is narrow: at a link round trip of 290 to 305 ms, status showed up to 21 of 42 volumes stopped, although reads at 300 ms succeeded every second.
