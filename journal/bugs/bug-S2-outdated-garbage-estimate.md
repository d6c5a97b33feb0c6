# A nearly full disk never freed its deleted records

Model-written. Found by an intermittent failure of `LargeValueTest.FullDiskFreesDeletedRecords`.

**How it showed.** With 48 runs at a time, the test hung in 8 of 320, and in 13 of 320 on d791b1c.

**Cause.** The reclaimer estimated the garbage while the tombstones were in the memtable, and estimated again only after further deletions. The flushed tombstones could be larger. The difference counted as live data that a compaction must write, and exceeded the free space for good.

**Fix.** While there is no room to compact, each search measures again.

**Tests.** The unchanged test passed 960 of 960 runs under the same load. It is not deterministic.

**Cost.** A disk without room reads its tables' properties at each search. The pause between searches grows with their duration.
