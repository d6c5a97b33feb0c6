# LD1, remainder: a finding is recorded after its value was repaired

Model-written. Found by CI, in one timeout of `ValueDamageTest.VerifierFindsDamageBehindCaches`. A defect of the [LD1](bug-LD1-reused-value-file.md) fix, in no release.

**Shown.** The log reported a damaged value, its repair, and the old location as damaged again. The disk did not become verified.
A node would have repaired the value a second time from its own disk. Until then it reported pending repairs, and a read that lost the race could return `unavailable`.

**Cause.** The verifier, the audit, a read, an export and an ingestion each looked up the extent, read it, and then added the finding. A repair could finish in between.
The periodic recheck compares only checksums, which a repair does not change.

**Fix.** `CellDatabase::record_finding()` adds a finding only while the cell still has that extent, and repeats its lookup if any finding was removed meanwhile. A read that loses the race reads the new extent.
The recheck had the opposite race, found by reading and without a test: it could remove the finding of a placeholder that a copy had just written. It now removes findings under the write lock.

**Cost.** One more cached lookup for each finding.

**Test.** `RepairRaceTest` repairs the value after each device read of a verification, a read and an export in turn. All three failed before.
