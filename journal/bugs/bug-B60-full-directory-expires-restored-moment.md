# B60: in a full directory, retention deleted the moment of an interrupted restore

Model-written. Found by a model that tested the fixes of B55 to B58.

**Symptom.** The restore could write no marker. `backup follow` deleted its base, so it could never finish.

**Cause.** Retention used the restores of the last stored segment. That list is stale at the follower's start, and while a feed backlog or an unavailable volume keeps newer lists from being validated.

**Fix.** Retention also honors the latest result of `ListRestores`, validated or not. `free_space` calls it before and after it verifies the replacing base, and deletes nothing if a call fails.

**Limit.** A restore without a marker that begins after the last call may select a base that is already being deleted. It then fails on a missing object.

**Test.** `regression.full_directory_expires_restored_moment` covers the follower's start.

**Cost.** Freeing a full directory needs a controller, as writing a segment does.

A reviewer found the deterministic script less strict than the finder's, so that runs too, as `regression.backlog_expires_restored_moment`.
