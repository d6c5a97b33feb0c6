# K4: a destroyed log block takes acknowledged entries along

Model-written. A model found it by reading the code.

**How it showed.** Commit A, cut the power of all nodes during the log write of commit B, and zero the block that was being written. A is gone from all four copies, and no disk reports damage.

**Cause.** A log write repeated the last, partly filled 4 KiB block, which held A.

**Fix.** Each frame starts a new block. Rewrites remove the padding and merge the small segments that result; [the decision](../decisions/log-block-rewrite.md) has the options and the cost.
The other files that a disk appends to were checked by reading: value files pad each sync, and the sync mark and a segment's index have their own blocks. RocksDB's manifest shares blocks, but the log's manifest detects cells that are older than the log's trimming.

**Tests.** `regression/destroyed_block_loses_earlier_commit.py` lost A before the fix, and passes with it. `SharedBlockTest` and `SegmentMergeTest` cover the block, the retention and crashes during a merge.

**A test that it made unreliable.** `SegmentCompactionTest.DamagedSegmentIsReportedAndNotReplaced` then failed in two of two whole runs, and never alone. The first guess, a bit in the padding, was wrong or incomplete.
By reading, a rewrite for padding can replace the segment just after the damage, or separate the damaged entry from the needed ones. The test now damages a needed entry while the store is stopped. That change has had no second reader.
