# F26: the repair of last copies overloads a site without spare CPUs

Open. Model-written, from [one run on separate machines](../measurements/where-the-time-goes.md#5786da36).

**Symptom:** South served 2,000 tx/s and 20,000 readers' lookups a second alone, without one node, and then lost the 6 nodes of a disk group. The other 17 rebuilt 57 GB in about 70 s.
Meanwhile 240 of 130,000 transactions and 94,180 of 1.3 million lookups failed. Afterwards the same 17 nodes carried the load without a failure. The histories had no anomaly.

**Cause:** 2,137 volumes had one copy, and their repair [does not yield](../decisions/resync-pacing.md) to counters. The event loops were 86% awake without it and 91% with it, of which the wait for a core rose from 19 to 29 points.
Admission control then refused readers' lookups first, as it should. Why the transactions failed was not traced.

The checker reported service gaps of 20 to 46 s. A failed write starts a gap that lasts until its generator next commits to that volume, and each of eight generators writes some volumes only a few times a minute. The failures do not show an outage: 99.8% of the transactions committed.

**Not fixed:** a slower repair keeps the only copy of half of the records at risk for longer. More cores would help both. It was not reproduced in the simulator, which models only the event loop's CPU.
