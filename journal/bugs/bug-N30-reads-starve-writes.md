# N30: overlapping reads starved a record's writes

Model-written. Found by a model that tested the core.

**Symptom.** On modelled hard disks, four clients read one 100 KB record in a loop. Every put of it got `resource_exhausted`.

**Cause.** A counter's read held its shared lock while it waited for the disk, and reads pass waiting writes, so the key always had a holder.

**Fix.** A counter's read releases its lock unless it completes inline, as background reads already did. Queueing reads behind writes was rejected: they would then wait for the writes' other keys.

**Cost.** A counter's read of an uncached integer takes the lock twice, and reads it again from the cache.

**Test.** `RecordVersionTest.OverlappingDiskReadsDoNotStarveAPut`.
