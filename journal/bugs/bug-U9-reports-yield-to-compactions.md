# One disk's compactions held all reports at their minimum share

Model-written. Found by a model that restored a relaxed assertion.

**How it showed.** Without any counter, 0.04 of 8 report reads were in progress while batch writes waited for compactions.

**Cause.** Reports yielded to waiting batch requests, whatever those waited for.

**Fix.** They do not yield to batch work that compactions hold back, unless there are counters, which a write stall would delay.

**Test.** `CompactionDebtOfAnyNodeLeavesWritesTheirMinimumShareAndSparesReads`. `LightCounterTrafficLeavesMoreRoom` has its first workload again, and needed no fix.

**Cost.** Without counters, reports compete with an import's compactions.
