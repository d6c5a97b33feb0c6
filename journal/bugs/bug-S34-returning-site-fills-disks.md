# S34: during scans, a returning site fills its disks

Model-written. Found by a model that tested the core.

**Symptom.** Disks of 400 MiB were 57% full. North returned after its log had been trimmed, under small puts, overwrites of photos and two short paged scans a second.
Its disks reached 95%, and both sites refused about 30% of the puts for 48 s, in 2 of 2 runs. Without the scans, North was healthy after 8 s.

**Cause.** A stale copy is replaced by a snapshot beside it. The reclaimer freed the replaced generation only when no earlier read pin existed on the whole disk,
and a paged scan keeps its pin for 60 s after its last page (S28). Live writes then took the remaining space.

**Fix.** A snapshot names the generation that it reads, and pins only that generation's value files. A scan of another generation through it fails a check.
The reclaimer keeps a ticket for each generation, and goes on searching the others. Single reads still pin the whole disk while they run.

**Tests.** `SnapshotKeepsOnlyTheValuesOfItsGeneration` fails without the fix. It and two other cases of `ReclaimerPinTest` fail if the reclaimer ignores pins.
`storage/returning_site_fills_disks` passes in 3 of 3 runs, with North healthy within 12 s, and so does its control. CTest does not run it, because its disks come within a few percent of full even without scans.

**Cost.** While a scan is open, the reclaimer searches and flushes as often as without one.

**Remains.** Records under 8 KiB are in tables, and a RocksDB snapshot keeps those of the whole disk (S28). With values of 7,000 bytes, the same scenario left one disk at 88% instead of 43%.
No put was refused in that one run, but fuller disks would refuse them.

**Second fix.** With [files per volume](../decisions/volume-files.md), a replaced generation's tables are unlinked whatever other generations' snapshots exist. The script passed, with a peak of 86%, and `SnapshotRetainsNoRecordOfAnotherVolume` tests the cause.
The script was deleted then. Restored unchanged, it passed 3 of 3 runs, with a peak of 93% in the first. It takes 69 to 89 s, so it stays in `tests/known_issues/` and is run by hand.
