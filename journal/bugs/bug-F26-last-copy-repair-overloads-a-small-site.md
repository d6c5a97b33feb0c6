# F26: the repair of last copies overloads a site without spare CPUs

Model-written. Found in [one run on separate machines](../measurements/where-the-time-goes.md#5786da36).

**Symptom.** South served 2,000 tx/s and 20,000 readers' lookups a second alone, and lost the 6 nodes of a disk group. While the other 17 rebuilt 57 GB, 240 of 130,000 transactions and 7% of the lookups failed.
Afterwards the same nodes carried the load without a failure.

**Cause.** The repair of a last copy never yielded. Other repairs yielded only down to one fetch at a time, and only once a loop was 90% busy by CPU time. The loops were 62% busy and 29% queued for a core, so that never applied.
Lookups were limited only after counters had been refused.

**Fix.** [One order for all that yields](../decisions/repair-yielding.md), by the rise of the counters' latency while they lack CPU time.

**Cost.** A repair on full CPUs took up to 2.1 times as long in the simulator. More lookups fail than before where shedding them suffices.

**Remains.** The same case on 48 machines, at d9943f3c, still failed 77 of 160,000 transactions and 8.6% of the lookups, with a median of 119 ms instead of 306. Those failures were not placed in time: the phase also held the failover and a hung device.
The mean latency stayed at 39 to 45 ms, which is the lookups' threshold, so the repair hardly yielded.
A site that cannot carry its load even without the repair still refuses counters. The seconds of the failover itself can also fail some when the CPUs are nearly full.

**Tests.** `RepairPriorityTest` and `FetchShareTest`. The simulator now charges CPU time for exports and ingestions.
