# One 8 MiB put evicted a site on a link with a deep buffer (B2, F5)

Model-written. Found by a model that tested overload.

**How it showed.** On 100 Mb/s with a 1 s buffer, South was evicted as cut off, and counters were acknowledged in one site although both worked.

**Cause.** The put filled the link's queue ahead of the heartbeats. A peer was unreachable 400 ms after its last echoed heartbeat, even while its data kept arriving.

**Fix.** `LinkDelayDetector` finds that the other site's heartbeats are all late, or missing while its bytes arrive. Heartbeats spread that, and each node then keeps the other site reachable. Leases are not extended. A cut delivers nothing, so it is found as before, once the queue has drained. After 5 s without a timely echo the link counts as cut, because reads need leases.

**Rejected.** A window on live data. It would also keep leases valid, but needs a congestion controller that cannot mistake a busy CPU for a queue.

**Tests.** `LinkDelayTest`. `SheddingTest` has its unbounded buffer again, and `RepairOfVolumesAndCommitLogsDoesNotEvictAcrossASlowLink` is back.

**Cost.** Reads wait while the queue exceeds 360 ms. A link whose round trip stays above that is given up after 5 s instead of 0.5 s.

**Open.** The runbook test's link of 3 Mb/s still evicts a site after those 5 s, and its disks then return and leave repeatedly. The test expects refused counters on that link again. It passed twice; once the longest delay was that of a disk instead of the link.

**Considered later, and not built.** Keeping the site for as long as its bytes arrive would pass the test below, whose cluster is otherwise idle. But leases lapse and the commit log waits for the whole transfer, so counters would be served worse than after the eviction.
The record must stay off the data lane, which means staging values under 32 KiB when a commit has many. That needs one entry and one transfer for many values, since `ValueSender` walks every transfer for each acknowledgement and a commit has up to 10,000. It would also end N10.

**Expected failure.** `OutageKnownIssueTest.LinkFarBelowTheWriteRateIsExpectedToEvictASiteRepeatedly`.
