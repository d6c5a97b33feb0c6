# U7: the repair of damaged cells filled the disk

Model-written. `VolumeLargerThanTheFreeSpaceIsExpectedToStayInTheQuarantine` showed it: the open failed with `ENOSPC` in 2 of 96 parallel runs.

**Cause.** The copy went through the memtables, whose flushes took space after the check. Deleting an abandoned copy needed a compaction, which did not always fit, so the remains of several copies added up.

**Fix.** The repair writes a volume to tables and value files outside the database, and ingests them only once all are complete. An abandoned copy is deleted file by file, and a resumed repair first deletes the files that a crash left.
An ingested table is renamed instead of linked, so that it never counts twice as used space.

**Tests.** `CopyThatDoesNotFitTakesNoSpaceAndOneThatFitsNeedsNoMoreThanItsSize` and `ResumedReplacementDeletesTheFilesOfAnInterruptedCopy` fail without the fix. The original test passed 320 of 320 parallel runs.

**Cost.** Two flushes for each copied volume; not measured.
