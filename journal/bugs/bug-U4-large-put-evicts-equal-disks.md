# Large log writes got equal disks evicted as hung or slow (F5, B14)

Model-written. Found by a model that tested overload.

**How it showed.** With all disks at 12 MB/s, one 8 MiB put caused 15 to 75 evictions in turn, and up to 2,563 failed counters. At 3 MB/s a storm of small commits did the same, since group commit makes large writes of them.

**Cause.** The limit for a hang allowed 16 median latencies per 256 KiB, which says nothing about throughput. The slow-disk rule ignored the size of writes. Each eviction sent the record to a replacement, which then hung too.

**Fix.** Disks report the mean size of their log writes. Latency divided by size bounds the time per byte from above. A write is no hang within four times that, and a disk is not slow within twice its peers' figure. No size excuses less than 1 MB/s.

**Rejected.** Writing a frame in parts, to see progress: each part costs a sync.

**Tests.** `BusyDiskTest`, and `StoreFaultTest.HealthReportsTheSizeOfLogWritesAndTheOperationsAheadOfThem`.

**Cost.** A disk that really hangs in a large write is evicted later, by at most 1 s per MB of that write.
