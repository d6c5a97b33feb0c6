# A restarted rebuild showed a time that was far too long

Model-written. Found by a model that tested the dashboard.

**Symptom:** "107.6 MB left, about 45 min" with 68 s remaining. A repetition gave 437,644 s for 115 MB on a 20 Mb/s link.

**Cause:** the first replies held about 1 kB, and their rate was extrapolated to the whole queue. An idle period before a repair also counted as transfer time.

**Fix:** a node reports a rate once it has fetched 256 KiB or a sixteenth of its queue since its last idle period. The link's queue has a time once the nodes with a rate hold half of it.

**Tests:** `FetchSchedulerTest.SmallReplyGivesNoEstimateForALargeCopy` and `IdlePeriodDoesNotLengthenTheNextEstimate`, and a browser test.

**Cost:** the time appears a few seconds later.
