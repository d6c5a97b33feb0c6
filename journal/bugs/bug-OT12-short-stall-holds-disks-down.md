# OT12: a stall of one second keeps a machine's disks out for 15 s

Model-written. Found in a rebuild on 48 machines, whose last 18 s had no traffic.

**Cause.** All 12 disks of three nodes were evicted as slow. The first guess was stolen CPU time, but the samples show 2 to 10% of that, a loop delay of 0.5 ms, and nearly two cores of I/O wait: each machine's one device had stalled for about a second.
An evicted disk gets no writes, so its mean latency stays high, and it waits for its whole backoff.

**Fix.** If most other disks of the machine were slow too, the backoff is a quarter as long. The trial still keeps commits from waiting for a returning disk.

**Cost.** A machine whose disks all stay slow is retried four times as often. The gain was not measured on separate machines.

**Test.** `DiskMonitorTest.DisksOfOneMachineThatSlowDownTogetherAreRetriedSooner`.
