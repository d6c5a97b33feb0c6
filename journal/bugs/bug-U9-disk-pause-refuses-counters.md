# A pause was measured as low capacity (A24, F5)

Model-written. Found by a model that tested overload.

**How it showed.** All disks hung for 1.2 s, three times, at 500 tx/s. 86 counter transactions failed, and none with admission off.

**Cause.** After 280 ms the pause counted as saturation, and the counter limit followed the falling rate of finished requests while the backlog grew.

**Fix.** A stalled disk on any node, or an interval in which no request finishes, exempts the backlog for up to 2 s, as a failover does. Meanwhile neither the limit nor the peak rate falls. Since pauses no longer have to fit in the first limit, that is 800 ms of work instead of 1 s.

**Tests.** `AdmitsCountersThroughDiskStallsInWhichOnlyReadsFinish` and `LimitsCountersInAnOverloadWithRepeatedPauses`. The 700 ms pause of a starved host, and `StopsBacklogFromGrowingSoonAfterSurgeBegins`, are back.

**Cost.** An overload that begins with a pause is limited up to 2 s later.
