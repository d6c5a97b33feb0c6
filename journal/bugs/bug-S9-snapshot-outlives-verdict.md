Model-written.

# A scan read an outvoted copy after its verdict ended

| | |
|---|---|
| Found by | A model that tested the fix of E5. |
| Symptom | A scan that was open while a differing record was overwritten returned the wrong value, under `HEALTH_OK`. |
| Cause | The next scrub ended the verdict, and the copy kept its earlier snapshots. |
| Fix | A copy releases its snapshots when its verdict ends. The other copies serve those scans. |
| Tests | `OutvotedMemberTest.AnswersNoEarlierScanAfterItsVerdictEnds` fails without the fix. |
| Cost | None. |
