# S24: a disk whose reads hung was never evicted while its writes completed

Model-written. Found by a model that tested the core.

**How it showed.** With `pread` blocked on one disk, 40 of 42 transactions on its volume timed out 30 s later. Status showed the disk up and the volume healthy.

**Cause.** A disk's stall covered only the log write and the idle probe.

**Fix.** `IoScheduler` tracks every operation in the device, and the node reports the longest stall. The controller, status and `FetchServer` use it.
It is separate from the log's stall, whose limit of 100 ms a healthy hard disk's reads exceed. An evicted disk gets no reads, so it is retried with a slow disk's backoff.

**Tests.** `IoStallTest`, `HealthReportsHungRead`, `OnlyCounterReadsStallWithinTheGracePeriod` and `ReadThatSpansProcessPauseIsNoHang`. The check in `FetchServer` has no test.

**Cost.** One more clock read per operation, and one field per report.

**Remains.** Reads that each take less than 500 ms do not make a disk slow while its writes are fast.
