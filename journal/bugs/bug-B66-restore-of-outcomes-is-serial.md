# B66: a restore wrote 1,800 outcomes a second on 48 nodes

Mitigated. Model-written, from [a run on separate machines](../measurements/where-the-time-goes.md#5786da36).

**Symptom:** the restore of 110 GB with about 5 million outcomes passed its first pass in 155 s, and then spent over 3 minutes on the outcomes of one keyspace, with idle nodes. It was stopped.
`twinstore load` showed 0.9 calls of `PutOutcomes` a second, each with 2 to 8 s in the queue and about 0.35 s in its commit.

**Cause:** a call had 2,000 outcomes, which is one commit on about 900 volumes. Admission control lets slow commits of 512 units or more run only one at a time in the whole cluster, and passing that turn takes heartbeats.
Earlier restores had been measured with few volumes and almost no outcomes.

**Fix:** 200 outcomes a call, which need no turn, and 64 calls in flight instead of 8. The same backup then had 89 to 184 calls a second, or 10 to 20 times the rate, in the first phase.
The second phase is slower. Both together took 745 s of the restore's 1,278.
No test times it; the resend tests cover the result.

**Left:** the slowest calls were all on one node, and still waited 1 s for its window. Each outcome is written in two phases.
Sorting a batch by volume, and running it on the nodes, would make it grow with the cluster.
