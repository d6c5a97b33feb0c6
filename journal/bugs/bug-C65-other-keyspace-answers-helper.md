# C65: an outcome of 0.2.0 in an unused keyspace answers a helper

Model-written. Found by a model that tested the helpers' reruns.

**Shown.** After the upgrade, a helper's rerun got `failed_precondition` with another office's version instead of its own commit, and a first run got another office's failed add.

**Cause.** The fix of C48 reads the id in unused keyspaces, and every outcome of 0.2.0 there ranked like the helper's own.

**Rejected.** Ignoring such a commit whenever a mutated keyspace has a failure with the request's hash. On 0.2.0 one helper can fail round 1 in one keyspace and commit it in another on a rerun, so round 2 would apply twice.

**Fix.** `hide_released_lookup_outcomes` ignores a failed add there. It ignores a commit there only if a mutated keyspace has a commit that blocks the helper: of this round, or of the first later round that has not failed (`find_later_commit`). This covers unnumbered rounds and restored outcomes too.

**Cost.** A failed round that would be refused takes one more read for each later round, and reads its id again. A helper without a commit of its own is still refused, as C48 records.

**Test.** In `HelperRoundTest`: `ReleasedCommitInAnUnusedKeyspaceDoesNotHideTheHelpersCommit`, `ReleasedCommitInAnUnusedKeyspaceIsSkippedOnlyForALaterCommit` and `ReleasedFailedAddInAnUnusedKeyspaceDoesNotFailTheRound`.
