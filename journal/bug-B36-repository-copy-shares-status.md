Model-written.

# A followed copy of a repository hid that the original had stopped

| | |
|---|---|
| Found by | A model that read the code. Shown on real processes. |
| Symptom | Under one name, both updated the same row of the status. |
| Cause | The row was identified by the repository's id, which a copy has too. |
| Fix | The follower reports a hash of that id and the location's absolute path or URL. |
| Rejected | Including the host name or the inode: they can change at each start, and each start would then use up one of the 16 rows. |
| Test | `test_copy_of_a_repository_has_its_own_status`. |
| Cost | After a repository has moved, its former row needs `backup forget`. |
| Same mistake | The hash lacked the S3 endpoint, and a follower of 0.2.0, which reports no id, updated another repository's row. It now gets the row `NAME-v020`. `test_s3_backup.py` and `test_follower_without_a_repository_id_has_its_own_status` show both. A new endpoint URL, or a return of one follower to 0.2.0, now needs `backup forget`. |
| Remains | Directories with the same name and path on different machines share a row, and so do two followers of 0.2.0. |
