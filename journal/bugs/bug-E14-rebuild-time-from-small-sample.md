# A restarted rebuild showed a time that was far too long

Model-written. Found by a model that tested the dashboard.

**Symptom:** "107.6 MB left, about 45 min" with 68 s remaining. A repetition gave 437,644 s for 115 MB on a 20 Mb/s link.

**Cause:** the first replies held about 1 kB, and their rate was extrapolated to the whole queue. An idle period before a repair also counted as transfer time.

**Fix:** a node reports a rate once it has fetched 256 KiB since its last idle period; within a site, a sixteenth of its queue is enough.
Also requiring a rate from the nodes with half of the link's queue was tried: on a 2 Mb/s link the time then appeared after 47 s instead of at the first chunk, after 25 s.

**Tests:** `FetchSchedulerTest.SmallReplyGivesNoEstimateForALargeCopy` and `IdlePeriodDoesNotLengthenTheNextEstimate`, and a browser test.

**Cost:** the time appears only with the first chunk, and a repair of under 256 KiB per node across the link has none.
