# S30: one transient read fault left an intact volume in the quarantine

Model-written. Suspected by a model that tested the repair of disks, then reproduced.

**How it showed.** One value of one volume was damaged, and 0.2% of the disk's reads returned an inverted bit. In 3 of 3 runs on real processes, the repair also left one or two intact volumes behind. Without the bit flips it left none.

**Cause.** Only `open_cells` confirmed damage by a second attempt. The copy of a volume, the open of the damaged cells, the reads of their headers, and the cleanup of an interrupted replacement took the first checksum error as final.

**Fix.** All of them use `confirm_data_loss`. Before a second read, the damaged cells are reopened and evicted from the page cache. If the two errors differ, the open fails, and the next one repeats the repair.

**Test.** `TransientReadTest` inverts a bit in each read of a repair in turn, and fails without the fix.

**Rerun.** 15 of 17 runs copied every intact volume. In two, no repair finished within 40 s; in the one that was examined, further bit flips kept failing the disk.

**Cost.** A damaged volume is read twice, up to its damage. A disk that keeps returning wrong bytes stays failed for longer.
