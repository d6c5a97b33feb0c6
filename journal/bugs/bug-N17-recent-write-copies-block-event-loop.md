# N17: reads of a large recent write block the event loop

Model-written. `MemoryLimitTest` found it in CI.

**Symptom.** After a put of 8 MiB and 100 reads of it, a small commit failed with "cannot reach". The owner had answered nothing for 2.4 s, and was evicted.

**Cause.** Until the store shows a write, each read copies its value on the event loop. One task can start or grant hundreds of reads.
[N18](bug-N18-huge-pages-block-event-loop.md) made each copy about ten times slower.

**Fix.** `ReadServer` copies a recent write of over 64 KiB in a background task of its own, so timers and heartbeats run between the copies.
It is the only caller that reads values this way. Conditions read heads, and stored values are read on disk threads.

**Failed attempt.** Running the test alone only made the failure rarer.

**Cost.** Two more hash lookups per key that is read, not measured. Such a read waits behind counters' tasks, as it would for a disk.

**Test.** `LargeMessageTest.ReadsOfARecentWriteCopyItInSeparateTasks`. Without the fix, one task makes all four copies.
