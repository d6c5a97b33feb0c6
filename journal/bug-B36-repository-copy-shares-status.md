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
| Remains | Copies with the same name and the same path or URL, on different machines or S3 endpoints, share a row. |
