# B44: a damaged segment made a restore select the period before a gap

Model-written. A model that tested the fix of B41, which caused it, found it.

**Symptom.** The segment that completed a new base was damaged. `restore` without `--at` exited with 0, and reverted the records to before the gap.

**Cause.** The search dropped the damaged period, and the check for damage read only the one segment after the earlier period.

**Fix.** It reads every later segment.

**Cost.** `history` reads later periods once more per gap, and a restore of the newest moment reads the segments of an unfinished base after a gap.

**Test.** `RepositoryTest.DamagedSegmentAfterAGapDoesNotSelectThePeriodBeforeIt`, which failed without the fix.
