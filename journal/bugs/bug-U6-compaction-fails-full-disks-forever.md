# U6: compactions failed small disks again and again

Model-written. A model that tested storage found it: `storage/compaction-fails-full-disks-forever`.

**Cause.** One compaction could rewrite more than the disk had free, and RocksDB restarted it at each open.

**Fix.** Flushes, tables and levels scale with the capacity, so that a compaction fits into a full disk's last 5%. RocksDB's `SstFileManager` postpones one that does not fit.
With under 4 GiB free, a writer waits until level 0 has fewer than 8 tables, and compacts the oldest ones itself.

**Failed attempts.** With RocksDB's write stop, a writer waited for ever for a postponed compaction, and the disk could not close. Without any stop, level 0 outgrew the free space.
A table that overlapped megabytes of the next level blocked all compactions, so such tables are split.

**Tests.** Both cases of `FullDiskTest` fail without the fix. The reproduction and its control pass.

**Cost.** Disks under 40 GiB flush and compact more often; not measured.
