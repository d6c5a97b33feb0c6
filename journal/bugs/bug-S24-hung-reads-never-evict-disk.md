# S24: a disk whose reads hung was never evicted while its writes completed

Model-written. Found by a model that tested the core.

**How it showed.** With `pread` blocked on one disk, 40 of 42 transactions on its volume timed out 30 s later. Status showed the disk up and the volume healthy.

**Cause.** A disk's stall covered only the log write and the idle probe.

**Fix.** `IoScheduler` tracks every operation in the device, and the node reports the longest stall. The controller, status and `FetchServer` use it.
It is separate from the log's stall, whose limit of 100 ms a healthy hard disk's reads exceed. An evicted disk gets no reads, so it is retried with a slow disk's backoff.

**Tests.** `IoStallTest`, `HealthReportsHungRead`, `OnlyCounterReadsStallWithinTheGracePeriod` and `ReadThatSpansProcessPauseIsNoHang`. The check in `FetchServer` has no test.

**Cost.** One more clock read per operation, and one field per report.

## Slow reads

**How it showed.** With 300 ms added to each `pread` of one disk, about 60% of a keyspace's transactions failed for the whole 35 s, and the disk stayed up.

**Fix.** Nodes report the range of each disk's last five direct read probes. A disk is slow if its fastest is far above its peers' slowest.
The counters' own reads were rejected as a measure, because the page cache serves them on some disks and not on others.

**Tests.** `DiskIsSlowFromWhenAllReadProbesAreSlowUntilNoneIs`, `FirstDiskToMeasureASharedReadSlowdownIsNotSlow` and `HealthReportsTheLatencyOfReadProbes`.
On real processes the disk was evicted as slow after 11 s, and no transaction failed afterwards.

**Limits.** Reads that are no slower than those of a healthy hard disk with the same queue do not count. The probes read only the reserve file.
