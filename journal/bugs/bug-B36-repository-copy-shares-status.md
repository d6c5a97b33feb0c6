Model-written.

# A followed copy of a repository hid that the original had stopped

| | |
|---|---|
| Found by | A model that read the code. Shown on real processes. |
| Symptom | Under one name, both updated the same row of the status. |
| Cause | The row was identified by the repository's id, which a copy has too. |
| Fix | The follower reports a hash of that id and the location's absolute path or URL. |
| Rejected | Including the host name: in a container it changes at each start. |
| Test | `test_copy_of_a_repository_has_its_own_status`. |
| Cost | After a repository has moved, its former row needs `backup forget`. |
| Same mistake | The hash lacked the S3 endpoint, and a follower of 0.2.0, which reports no id, updated another repository's row. It now gets the row `NAME-v020`. `test_s3_backup.py` and `test_follower_without_a_repository_id_has_its_own_status` show both. A new endpoint URL, or a return of one follower to 0.2.0, now needs `backup forget`. |
| Same mistake | Directories with one path on different machines shared a row. The hash now includes the directory's inode number and birth time, and `/etc/machine-id`. Where these change, as on some FUSE mounts, the former row needs `backup forget`. Such rows may fill the status, so the follower of an existing repository then continues with a notice; `test_full_status_refuses_only_a_new_repository` shows that. |
| Remains | Two followers of 0.2.0 with one name share a row. Their requests have no field that differs, so only upgrading them helps. |
| Expected failure | `test_two_followers_without_a_repository_id_are_expected_to_share_a_status`. It fails if the controller separates the followers. |
| Rejected | A new row when the saved version falls. It passes that scenario, but a restart after lost segments has the same reports, and followers that are both current interleave at random. |
