# P43: `disk replace` fenced the last copy of a volume without confirmation

Model-written. Found by a model that tested recovery.

**Symptom.** Both members failed, and a former member returned with its copy. `disk replace` of that disk exited 0, and `accept-loss` then restored 0 of 100 records, in 2 of 2 runs on real processes. Without the command it restored 100.

**Cause.** The guard considered only the copies that the map lists. The simulator showed the same omission in `disk remove` and `node remove`, and in the evidence of `declare-lost`.
`accept-loss` also stopped waiting for a former member's copy, unlisted or stale, when its node started on an empty mount point.

**Fix.** While a record volume has no working in-sync member, `replace` and `remove` refuse a disk that has a former copy of it, or that has not reported its copies. `declare-lost` lists a retained copy that it fences.
The map records each former copy with a revision (`former_copies`, which replaces `unlisted_copy_disks`), so the wait continues while the disk is emptied or rolled back.

**Failed attempt.** The first fix forgot the recorded copy when a rolled-back disk reported an older one. A model that tested it got 10 of 100 records from `accept-loss`.
The recorded copy now takes precedence (`AcceptLossWaitsForARetainedCopyOnARolledBackDisk`, seen failing), and that script restores all 100.

**Limits.** After a rollback the wait ends only with `declare-lost`, even if the later data returns, and the evidence then denies a full copy that the salvage restores, as in P44.
The guard, like that for listed copies, does not know a failure that the controller has yet to detect. `declare-lost` cannot list the copy of a disk that has not returned since the members failed.

**Cost.** While such a volume waits, a dead disk must be declared lost before it is replaced or removed. An emptied or repaired disk that had a full stale copy needs `declare-lost` before `accept-loss`.

**Tests.** `FormerMemberTest.ReplaceIsRefusedForARetainedCopy`, `DeclareLostListsARetainedCopy`, `UnregisteredFailureTest.FencingOfAnAbsentDiskNeedsAWorkingMemberOrDeclareLost` and the two `...BehindAnEmptyMountPoint` tests fail without the fix.
