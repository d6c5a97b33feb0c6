# D8: intact disks counted as empty after 16 starts on empty mount points

Model-written. A model that tested aging found it: `aging/original_disks_forgotten_after_16_empty_starts`.

**Cause.** The map dropped the oldest of a disk's 17 earlier UUIDs, which was the only one with data.

**Fix.** It drops only periods in which no current or unresolved configuration of the disk's volumes began.

**Test.** `IntactDisksRecoverAfterManyStartsOnEmptyMountPoints`.

**Cost.** None. A period that 0.2.0 has already dropped stays unknown.
