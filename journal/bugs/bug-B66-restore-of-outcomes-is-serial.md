# B66: a restore wrote 1,800 outcomes a second on 48 nodes

Fixed. Model-written, from [a run on separate machines](../measurements/where-the-time-goes.md#5786da36).

**Symptom:** the restore of 110 GB with about 5 million outcomes passed its first pass in 155 s, and then spent over 3 minutes on the outcomes of one keyspace, with idle nodes. It was stopped.
`twinstore load` showed 0.9 calls of `PutOutcomes` a second, each with 2 to 8 s in the queue and about 0.35 s in its commit.

**Cause:** a call had 2,000 outcomes, which is one commit on about 900 volumes. Admission control lets slow commits of 512 units or more run only one at a time in the whole cluster, and passing that turn takes heartbeats.
Earlier restores had been measured with few volumes and almost no outcomes.

**First fix:** 200 outcomes a call, which need no turn, and 64 calls in flight instead of 8. The same backup then had 89 to 184 calls a second, or 10 to 20 times the rate, in the first phase.
The second phase is slower. Both together took 745 s of the restore's 1,278.
No test times it; the resend tests cover the result.

**Fix:** the nodes run tasks for key ranges of the outcomes, and each call writes one volume. [restore-at-the-limit.md](../decisions/restore-at-the-limit.md) has the design, its hazards and the measurements.

**Tests:** `OutcomeBatchTest` counts the calls, and interrupts a restore after each. `OutcomePartsTest` and `RestoreTaskTest` check the division and the bound on memory. `test_restore_passes.py` resends after a restore on the nodes.
