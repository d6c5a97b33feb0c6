Model-written.

# The event loop waited for a disk

| | |
|---|---|
| Found by | A model that tested overload. |
| Symptom | One hung disk froze its node (`hung-disk-blocks-event-loop`). On hard disks with uncached indexes, a third of the transactions failed (`index-reads-block-event-loop`). |
| Cause | RocksDB 7.8 ignores `kBlockCacheTier` for the partitions of an index. |
| Fix | The file adapter refuses every read during a cache-only `Get`, which then counts as a miss. |
| Same mistake | An ingestion ran outside the mutex monitor, although RocksDB reads tables under its mutex to choose a level. A job could also take the mutex between the monitor's check and the read. Both are closed. The first was only read, and has no test. |
| Tests | `CacheOnlyReadDoesNotWaitForAnUncachedIndex`: without the refusal, the read hung for the test's 20 s. `JobThatStartsDuringAReadWaitsForIt`. |
| Rerun | Both scripts pass at a load average of 20. The loop was blocked for 0% of the time instead of 69%, and no transaction failed. |
| Cost | During an ingestion, the disk's reads of uncached cells take a worker thread. |
| Open | One later run failed about 2% of its transactions. Five further runs with one cluster on its CPUs failed none. With two clusters on three CPUs of a loaded host, 9 to 13% failed, with cached indexes too, which points to CPU starvation. Such runs also evicted healthy disks ([S26](bug-S26-descheduled-thread-stalls-modelled-disk.md)). `overload/hard-disks-fail-after-bulk-load` is the expected-failure test. |
