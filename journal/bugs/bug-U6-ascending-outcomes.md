Model-written.

# Outcomes of ascending ids never expired

| | |
|---|---|
| Found by | A model that tested aging. |
| Symptom | A volume with ten records became full (`expired_outcomes_fill_volume`). |
| Cause | Only a compaction drops an outcome, and no later write overlapped the old tables. |
| Fix | Whenever the expiry timestamp advances, the reclaimer compacts the outcomes of each table that starts with an expired one. |
| Test | `ReclaimerDropsExpiredCellsThatNoWriteOverlaps`. Without the fix all 100 cells remain. |
| Rerun | The script passes. |
| Cost | Hourly compactions of such tables; not measured. |
| Remains | A compaction that does not fit waits for the next hour. |
