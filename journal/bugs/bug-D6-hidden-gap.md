Model-written.

# Two lost segments passed for the end of a backup

| | |
|---|---|
| Found by | A model that tested backups. |
| Symptom | `verify` called the backup intact (`verify_misses_lost_segments`), and the status called it current. |
| Cause | The end was found by probing names. |
| Fix | The store is listed. A period ends at a gap, `verify` fails, and the other commands warn. The follower looks for lost segments and chunks at its start and periodically. It then reports the older moment, and starts a new base. |
| Tests | `GapOfAnyLengthFailsVerificationAndEndsAPeriod`. `test_lost_segments_are_noticed` expected a follower to write into the gap and exit. It now expects the gap to be reported and a new base to follow, and fails without the fix. |
| Rerun | The script and its control pass. |
| Cost | S3 needs `ListBucket`, and gets up to about one listing a second. |
