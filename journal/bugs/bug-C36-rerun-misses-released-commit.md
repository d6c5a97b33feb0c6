# C36: a rerun misses a commit of 0.2.0 in another keyspace

Model-written. The model that fixed C27 found it by reading.

**Shown.** A rerun that neither read nor mutated a keyspace of its commit on 0.2.0 applied twice.

**Cause.** 0.2.0 stored no outcome in a keyspace that it only read.

**Fix and cost.** Those of [C48](bug-C48-released-failure-hides-later-commit.md). The rerun gets `failed_precondition` with the commit's version, because that outcome does not show whose it is.

**Test.** `HelperRoundTest.ReleasedCommitInAnUnusedKeyspaceRefusesTheRerun`.
