# B53: a moved repository takes the status row of 0.2.0

Model-written. A model that tested the fix of B51 found it.

**Symptom.** The row of a stopped backup was overwritten, so it could not cause `BACKUP_BEHIND`.

**Cause.** The controller took any unknown repository that has a base for the upgraded follower, and a moved repository has a new id.

**Fix.** No report with a repository id updates a row without one. This also closes the remainder of B51.

**Rejected.** A takeover only if 0.2.0 wrote the last segment, or if a segment has the row's version. A copy satisfies both, and all feeds of a cluster share their versions.

**Cost.** An upgrade from 0.2.0 needs `backup forget` for each continuous backup. Until then the former row raises `BACKUP_BEHIND`.

**Test.** `test_follower_without_a_repository_id_has_its_own_status`, which formerly required the takeover.
