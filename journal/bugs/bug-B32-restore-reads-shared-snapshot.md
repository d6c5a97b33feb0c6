Model-written.

# A restore at report priority missed the latest commits

| | |
|---|---|
| Found by | A model that read the scan's code, and then showed it on real processes. |
| Symptom | `restore --existing replace --priority report` exited with 0, and left a record that the backup lacks. |
| Cause | A report may share a snapshot that is up to 1 s old. A restore must see every record and outcome that was written before it began. |
| Fix | At that priority the restore scans through one partition, which gets its own snapshot. |
| Test | `test_restore_at_report_priority_sees_the_latest_commit`. |
| Cost | One more call for each such scan. |
