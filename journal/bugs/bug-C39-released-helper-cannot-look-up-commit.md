# C39: released helper cannot look up commit

Model-written. Found by a model that tested the helpers' reruns.

**Shown.** 0.2.0's helper stayed `unknown` if 0.2.0 had committed its id in a keyspace that it only reads.

**Cause.** The node answered `already_exists` for a commit that the helper's lookup cannot find. New in c47689c.

**Fix.** It gets `failed_precondition` with the version, as current helpers do. Since [C77](bug-C77-released-rerun-skips-commit.md), this release's commits get the same answer. So 0.2.0's helper gets `failed_precondition` instead of `already_exists`, and applies nothing, if its own commit did not mutate the keyspace of the rerun's first mutation.

**Cost.** The id stays refused until the outcome expires.

**Test.** `HelperRoundTest.ReleasedHelperIsRefusedForACommitThatItCannotLookUp`. The remainder has the expected failure `ReleasedHelpersCommitInAnotherKeyspaceIsExpectedToBeUncertain`.
