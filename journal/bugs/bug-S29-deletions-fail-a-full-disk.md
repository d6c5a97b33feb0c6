# S29: a compaction was admitted by an outdated measurement of the free space

Model-written. Found by an intermittent failure of `LargeValueTest.FullDiskFreesDeletedRecords`.

**How it showed.** In 1 of 200 to 900 runs, RocksDB could not write a table, and the disk failed with `ENOSPC`.

**Cause.** The size limit of compactions came from a periodic job. The test reduces the free space at once, as another program or a burst of writes can.
If the reclaimer ran before that job, RocksDB accepted a compaction of 13 MB with 0.4 MB free. With random delays of the job, 19 of 400 traced runs failed, all in this way.

**Fix.** Every compaction job, manual or automatic, measures the free space before RocksDB selects its input. A delayed measurement no longer replaces a later one.

**Tests.** `FreeSpaceLossTest` covers a manual and an automatic compaction; both fail every time without the fix. With the same random delays, none of 500 runs of the original test failed.

**Cost.** One `statvfs` call for each compaction job.

**Not changed.** `run_without_limit` also lifts the limit for an automatic compaction that runs between the steps of a manual one. No trace showed that.

**A running compaction.** It kept the measurement of its start, and failed the disk if another program then took the space. It now measures before each write, and is abandoned, which frees its output. `LostSpaceTest` fails without that. It was not run on a cluster.
A disk whose log or flush finds the file system full still fails, as the manual says. etcd's defragmentation on a full disk is not changed.
