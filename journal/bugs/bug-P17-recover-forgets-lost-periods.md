# P17: recover forgot the periods that accept-loss had stated

Model-written. A remainder of [P17](bug-P17-recover-forgets-fences-and-verdicts.md).

**Symptom.** After `controller recover`, `volume show` stated no period for a volume that the lost revisions had salvaged (O13).

**Cause.** The outline had no `lost_period`.

**Fix.** It has, and the merge adopts a later period than the map's.

**Cost.** A node rebuilds its outline for each revision that changes a salvaged volume.

**Test.** `OutlinePlanner.MergesTheLatestLostPeriod`.
