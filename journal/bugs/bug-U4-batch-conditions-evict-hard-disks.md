# One batch of conditions got healthy hard disks evicted as slow (B14, F5, F7)

Model-written. Found by a model that tested overload.

**How it showed.** A commit with 2,000 conditions on uncached records of one `{tag}` evicted four modelled hard disks in turn.

**Cause.** Each log write waited behind eight reads, and took 72 ms against the peers' 8. The monitor compared latencies without regard to load.

**Fix.** Disks report the mean number of other operations in progress when a log write starts. A disk is not slow within twice the time that a peer would need for them and the write.

**Tests.** `BusyDiskTest.QueuedReadsExplainOnlyTheirShareOfTheLatency` and `BacklogOfHundredTimesSlowerDiskDoesNotExcuseIt`.

**Cost.** A disk with eight reads queued must take 18 times as long as an idle peer to be evicted, instead of 8 times.
