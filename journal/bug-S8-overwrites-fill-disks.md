# S8: rapid overwrites fill disks whose live data is 59%

Model-written. Found by a model that tested the space and overload fixes. Open.

**How it shows.** Random overwrites at 5 MB/s take disks of 200 MiB over 95% on a loaded machine. Commits are refused, and a disk may fail with `ENOSPC`. No value was wrong. Large disks were not tested.

**Probable cause.** Compactions fall behind. `drain_level0` bounds only level 0 and the base level, and the limits on pending compaction bytes do not scale with the capacity.

**No fix was attempted.** Lower limits alone are unsafe: a write that waits for a compaction without room never ends, and holds back deletions.

**Test.** The known issue `storage/overwrites_fill_disks`.
