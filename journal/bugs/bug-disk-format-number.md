# 0.2.0 opened disks whose log it cannot read

Model-written. A model that reviewed the upgrade found it by reading.

**Cause.** Log command 8 was added under disk format 3.

**Fix.** The format is 4. Opening a disk raises the version of its manifest and starts a segment before any entry is written.

**Test.** `MigrationTest.OpeningRaisesVersion3`; `tests/upgrade/` opens formats 2 and 3.

**Cost.** Even a disk that this build has only opened needs the copy for a rollback.
