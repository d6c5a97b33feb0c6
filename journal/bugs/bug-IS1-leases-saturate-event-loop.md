# IS1: open partitioned reports stop a failover for a minute

Model-written. Found by a model-written tester of 0.3.0.

**Symptom.** With 64 open reports of 256 partitions and 340 copies a node, nothing committed for 50 to 60 s after a site's loss.

**Cause.** Three costs multiplied copies, snapshots and partitions. Each tick of each copy walked every lease. A failover made each copy offer all leases of each snapshot to each member. And a tick that took over 20 ms was due again at once, ahead of all requests.

**Fix.**

- `SnapshotLeases` keeps each snapshot's use, and one deadline in a queue. A copy looks at its snapshots only when a revision has changed.
- Leases belong to a node, so one offer a second carries them to each node. A receiver ignores an offer for which it has no lease, since it would release the snapshot just after confirming it.
- Offers and their confirmations are background work at both ends.
- After a long tick, the loop is free for as long again, up to one interval.

**Rejected.** Offering one snapshot per tick: a receiver gives up a transfer after 5 s without an offer, which 128 snapshots would exceed.

**Result.** In the script, about 1,000 of 1,000 transactions commit in each 10 s after the loss, with a p99 of 7 ms.

**Tests.** `SnapshotOfferTest.LeasesOfAFailoverDoNotGrowWithTheVolumes` and `SnapshotLeasesTest`. The pause after a long tick has no test, because a simulated task takes no time while it runs.
