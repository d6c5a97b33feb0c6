# P39: `accept-loss` denied a full copy that it listed

Model-written. A model that tested the fix of P34 found it.

**Symptom.** With `--disk`, it said that no disk has a full copy, although the salvage then restored a former member's records.

**Cause.** `has_full_copy` considered only the salvage disk. A repeated command also took the planner's marker on the first salvage disk for a full copy, and listed every other copy as not full.

**Fix.** Any working copy counts. During an unfinished salvage the map does not describe the copies' content, and the evidence says so.

**Tests.** `FormerMemberTest.EvidenceCountsAFullCopyOutsideTheSalvageDisk` and `EvidenceDoesNotCountAnUnfinishedSalvageAsAFullCopy` fail without the fix.

**Cost.** None.
