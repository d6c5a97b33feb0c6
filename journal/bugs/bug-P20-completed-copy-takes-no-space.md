# P20: a copy that had just been completed took no space in the plan

Model-written. Found by `RebuildSpaceTest.FailedGroupsAreRebuiltOnlyAsFarAsTheyFit`, whose timing the fix for P14 changed.

**Symptom.** After two disk groups failed, second copies overcommitted the remaining disks, and one volume was left with no copy in that site.

**Cause.** The planner adds the bytes that syncing members lack to a disk's last measured usage. A member that came into sync after that measurement was in neither term.

**Fix.** An in-sync member also counts while the measurement has less than half of its volume. Smaller differences are normal between complete copies.

**Cost.** A second copy may start one measurement later.

**Test.** The same test.
