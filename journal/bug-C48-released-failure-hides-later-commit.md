# C48: released failure hides later commit

Model-written. Found by a model that tested the helpers' reruns.

**Shown.** On 0.2.0, round 1 failed in a keyspace that the helper does not read, and round 2 committed in another. After the upgrade a rerun committed round 1.

**Cause.** 0.2.0 stored a failure only in the mutated keyspaces, and a node reads `ID.2` only after a failure of `ID.1`.

**Fix.** Open; no fix was implemented. Reading `ID.2` is insufficient, because any number of rounds may have failed elsewhere. A search of all keyspaces needs a record of the upgrade's time, which the cluster map lacks; without one, every helper would always depend on every keyspace.

**Cost.** None.

**Test.** `HelperRoundTest.ReleasedFailureInAnUnreadKeyspaceIsExpectedToHideACommit`, an expected failure.
