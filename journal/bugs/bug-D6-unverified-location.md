Model-written.

# `backup follow` wrote to whatever was at its location

| | |
|---|---|
| Found by | A model that tested backups. |
| Symptom | After a late mount it replaced the real catalog (`follow_overwrites_foreign_catalog`). During an unmount it wrote into the mount point (`follow_writes_into_empty_mount_point`) or exited (`follow_exits_when_directory_is_missing`). |
| Cause | Every write created the location's directory, and none checked which backup was there. |
| Fix | Each write, deletion and listing opens the directory, checks the catalog's id through that descriptor, and then uses the same descriptor. A missing catalog is an outage; another id ends the command. |
| Rejected | One descriptor for the whole run would prevent an unmount. |
| Tests | `WritesNothingWhileTheLocationIsMissingOrEmpty`, `ChangesNothingInAnotherBackup` and `test_follower_waits_while_its_location_is_missing`. Without the fix the writes succeed, and the follower exits. |
| Rerun | The three scripts and their controls pass. |
| Cost | One read of the catalog per write or deletion. |
