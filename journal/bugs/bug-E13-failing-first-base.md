Model-written.

# A backup whose first base failed counted as healthy

| | |
|---|---|
| Found by | A model that tested monitoring. |
| Symptom | No finding after 81 failed attempts (`failing_first_base_reported_healthy`). |
| Cause | Until a base exists, the status judges the saved changes alone. |
| Fix | From a failure of that base until it gains a chunk, the reported saved version stands still. `BACKUP_BEHIND` follows after 5 minutes. |
| Test | `test_backup_falls_behind_while_its_first_base_fails`. Without the fix the version advances. |
| Rerun | The script passes. |
| Cost | None. |
| Remains | A failing later base is only printed. Every moment stays restorable from the earlier one. |
