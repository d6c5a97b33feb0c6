# A returning site never catches up on disks that are 83% full

Model-written. Found by a model that tested the core, in the fix of D3.

**Promises:** F2, B12.

**Symptom.** After a link cut that outlasts the retained log, every volume stays in one site, and epochs keep rising.

**Cause.** A snapshot did not fit beside the stale copy, so the planner dropped that copy. In the same revision it chose the same disk again, because it counted the dropped copy's bytes as progress.
No map ever lacked the disk, so the node never deleted the copy.

**Fix.** Only a copy that the map still has can be resumed. The disk is chosen again once its usage shows room for a whole copy.

**Test.** `RebuildSpaceTest.SiteCatchesUpAlthoughNoSnapshotFitsOnAnyOfItsDisks` fails without the fix.

**Cost.** None measured. By reading, a disk that was over 85% full does not get the deleted copy back, and status shows `COPIES_LACK_ROOM`.
