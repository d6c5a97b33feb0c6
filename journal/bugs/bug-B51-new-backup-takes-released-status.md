# B51: a new backup takes the status row of one that 0.2.0 followed

Model-written. Found by a model that tested the fixes of continuous backup.

**Shown.** The row `default-v020` of a stopped backup vanished when a follower created another repository, so it never gave `BACKUP_BEHIND`. The unsuffixed row did too.

**Cause.** The controller took any unknown repository id for the upgraded follower.

**Fix.** A new repository's first report has no restorable version and is not stalled, and such a report takes over no row. The report that checks the token before the repository exists is now a dry run, so it leaves no row without an id.

**Cost.** An upgraded follower that has no base, and writes a chunk before its first report, gets a new row. The old one needs `backup forget`.

**Later.** An existing repository without a row still took one over; see B53.

**Test.** `test_new_repository_takes_no_status_of_a_follower_without_a_repository_id`.
