# C48: released failure hides later commit

Model-written. Found by a model that tested the helpers' reruns.

**Shown.** On 0.2.0, round 1 failed in a keyspace that the helper does not read, and round 2 committed in another. After the upgrade a rerun committed round 1.

**Cause.** 0.2.0 stored a failure only in the mutated keyspaces, and a node reads `ID.2` only after a failure of `ID.1`.

**Rejected.** Reading `ID.2` too, because any number of rounds may have failed elsewhere.

**Fix.** The cluster map counts the timestamp samples since the upgrade. Until 0.2.0's outcomes have expired, a round first reads its id in the other keyspaces that its token may write (`list_lookup_only_queries`). It writes nothing there.

**Same mistake.** After a partial restore from another cluster, a rerun that used no restored keyspace applied twice. A round now reads those keyspaces too.

**Cost.** For 26 to 27 hours after either event, a round takes one more read, possibly across the link, and fails while the id's volume in one of those keyspaces is unavailable; the latency was not measured.
A helper gets `failed_precondition` if an unrelated transaction committed its id there on 0.2.0. A token for one keyspace is not affected. The map has one more field.

**Test.** In `HelperRoundTest`: `ReleasedFailureInAnUnreadKeyspaceDoesNotHideACommit`, `RoundReadsNoOtherKeyspaceOnceReleasedOutcomesHaveExpired` and `RestoredCommitInAnUnusedKeyspaceRefusesTheRerun`.
