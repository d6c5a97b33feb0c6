# "Carries counters" ignored disk speed (M12)

Model-written. Found by a model that tested earlier suspicions.

**How it showed.** Counters read 8 MB/s from North, and South's two disks were limited to 1 MB/s each. Status said that South could carry the counters. After North lost power, 6% of the reads succeeded.

**Cause.** Readiness projected only CPU time. Nothing measured the read speed of a disk that serves no reads.

**Fix.** Every 2 s each disk times a direct read of 4 KiB and one of 128 KiB from its reserve file. The medians of five give its time per read and per byte. Each disk also counts, by volume, the counter reads that miss the node's cache. The projection charges these to the disks that would take them over, beside those disks' present reads and writes. From 90% on, the busiest disk is an obstacle. Without a measured speed the answer is unknown.

**Rejected.** Comparing the sites' latencies: noise would make an idle cluster unready. Here noise multiplies the load, so a light load stays far from the threshold. Counting the time of log syncs: group commit keeps a disk busy at any load.

**Tests.** `test_site_whose_disks_are_too_slow_for_the_reads_carries_no_counters`, `DiskProjectionTest` and `DiskLoadTest`.

**Cost.** Each disk reads 66 KiB/s at the lowest priority, which is about 1% of a hard disk's time. The projection assumes a cold page cache and no parallel reads, so it can say `no` for a site that would cope.

**Limits.** A short probe does not see a throttle that allows bursts, or a bus that several disks share.
