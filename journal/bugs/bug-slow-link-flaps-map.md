# A steady link round trip of 300 ms made the map flap

Model-written. A model that tested faults saw 119 revisions in 33 s.

**Cause.** An echo waits up to 50 ms at the peer, and must last 50 ms until the next one. At 300 ms that adds up to the suspicion timeout, so peers alternated between reachable and unreachable. One timely echo readmitted an evicted node, and the hold time for flapping disks ends at 8 s.

**Fix.** A node reports the peers that timed out in the last 30 s and whose round trip is still over 250 ms. Such a path evicts nobody, but no node returns over it.

**Rejected by reasoning.** Keeping a peer unreachable until its round trip falls would turn one late echo into an eviction, and would never readmit a site over a steady 260 ms link.

**Test.** `LinkLatencyTest.RoundTripAtTheLimitOfTheTimeoutDoesNotFlap`.

**Cost.** Over a path slower than 250 ms, a node returns 30 s later. The node report has one more field.
