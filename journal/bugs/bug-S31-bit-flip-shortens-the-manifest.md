# S31: a bit flip in one read of RocksDB's MANIFEST discarded flushed cells

Model-written. Found by a model that fixed S30, by reading and with a unit test. A model that tested the core showed it independently on real processes, with a preloaded `pread` that flips one bit. After the fix, its script loses nothing in three attempts.

**How it showed.** `open_cells` succeeded without the last flush, so the disk would have kept its UUID after a loss of durable cells.

**Cause.** The cells are checked through a read-only open, and then opened again for writing. In the MANIFEST's last block, RocksDB takes a wrong record length for a torn write.
If only the second open read such a length, it ignored the remaining records, and wrote a new MANIFEST without their tables.

**Fix.** A MANIFEST is read twice, with an eviction from the page cache in between. If the reads differ, the open fails before it changes anything.

**Failed attempt.** The first fix covered only the last block. A model that tested it flipped a record's type in an earlier block to that of a recycled log,
where RocksDB also stops silently. That deleted 328 MB of tables. The second fix evicted and reread each block, which discarded the kernel's readahead:
another tester measured 3 GB of reads for a MANIFEST of 15 MiB. The whole file is now read at once.

**Tests.** `BitFlipInTheLengthOfTheLastRecordLosesNoFlush` and `BitFlipInTheTypeOfAnEarlierRecordLosesNoFlush` fail without their fixes.

**Cost.** Each open reads the MANIFEST, of at most about 16 MiB, twice, and holds it in memory.
