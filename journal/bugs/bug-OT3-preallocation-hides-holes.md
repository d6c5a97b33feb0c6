# OT3: on XFS, deleted values stayed counted

Model-written. Found by a model-written tester.

**How it showed.** After nearly all of 200 MiB of values were deleted, a disk reported 172 MiB as used and had 17. At a true 114 of 300 MiB, it refused puts as full.

**Cause.** A file's holes were its size less its allocated blocks. XFS gives a growing file blocks beyond its end, so a punch seemed to free nothing. When XFS later freed those blocks, nothing corrected the count.

**Fix.** Holes are counted with `SEEK_HOLE` and `SEEK_DATA`, before and after a punch and before a deletion. When a disk opens, that is done only for files written in the last hour. A wrong clock then costs time or the former error, once.

| Rejected | Why |
|---|---|
| Truncate the file to its size first | A file can be punched while it is appended to. |
| Count every file when the disk opens | It reads the extents of about 100,000 files on a full 7 TB disk. |
| Subtract the blocks that each punch frees | The deletion would then subtract the preallocated blocks too. |

**Cost.** Two system calls for each hole, in each of those counts. The reclaimer still estimates its garbage from the blocks, so it may punch such a file again.

**Tests.** `DiskTest.BlocksBeyondTheEndOfAFileDoNotHideItsHoles` preallocates with `fallocate`. `known_issues/xfs_preallocation_hides_freed_space.py` failed before the fix and passes on a loop-mounted XFS. It needs root, so it is run by hand.
