# P39: `accept-loss` denies a full copy that it lists

Model-written. A model that tested the fix of P34 found it. Open; no fix was attempted.

**Symptom.** It says that no disk has a full copy, although the salvage then restores a former member's records.

**Cause.** `has_full_copy` considers only the salvage disk.

**Test.** `known/evidence_denies_listed_full_copy`.
