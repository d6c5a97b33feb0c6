# OT6: an open snapshot makes the migration fill the disks

Model-written. Found by a model-written tester, upgrading from disk format 4.

**Symptom.** With one open report, disks that were 60% full reached 96% in 40 s, and both sites refused puts.

**Cause.** The snapshot kept the old files, and the migration copied on until 98%.

**Fix.** While anything holds an earlier base, the migration leaves a quarter of the disk free, which is below the 85% at which copies start to move.

**Cost.** On a disk that full, the migration ends only between long scans. The disk serves meanwhile.

**Test.** `MigrationStepTest.OpenSnapshotDoesNotMakeItFillTheDisk`.
