# U6: obsolete tables filled a disk before RocksDB deleted them

Model-written. `CompactionThatDoesNotFitNeitherFailsTheDiskNorStopsWrites` showed it: a flush failed with ENOSPC, in 41 of 192 parallel runs with tracing.

**Cause.** RocksDB deletes no table that is newer than a running job, and a job that postpones its compaction sleeps for 1 s. Meanwhile the writer's own compactions
left 16 MB of obsolete tables on a disk of 64 MB. Then no compaction fitted and none was running, so the writer went on.
The writer must be fast: 24 processes on 4 CPUs did not show it.

**Fix.** The sleep happens after the job has ended. If a compaction or two flushes do not fit, the writer also waits for pending deletions.
An iterator can retain tables indefinitely, so that wait ends after 5 s without progress.

**Tests.** `WriterWaitsForTheDeletionOfObsoleteTables` fails without the wait. The original test passed over 200 parallel runs. The deferred sleep has no test of its own.

**Cost.** Writes to a nearly full disk can pause for those 5 s.

**Open.** Overwrites on a busy machine still take small disks over 95% (S8), in 1 of 2 runs.
Two suspected races are not reproduced: `update_limit` reads the free space and the tables' size at different times,
and RocksDB may register a compaction's output twice during an open, which would lower its count of reserved bytes.
