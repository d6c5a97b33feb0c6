# C73: after a conflict, a wider token's rerun commits again

Model-written. Found by a model that tested the fixes of C35, N8 and C67.

**Cause.** `is_related_outcome` hides the commit of a token for one keyspace from a round 1 that mutates only others, and round 2 never reads round 1's commits.

**Fix.** `judge_nested_tokens` judges the outcomes of a wider or narrower token's helper with the same read keys, whether or not they are related to the round; see the rule in [C35](bug-C35-wider-token-hides-commit.md).
If the old token's keyspace was not read, round 1 cannot see the commit. A later round that mutates that keyspace already reads the earlier rounds there, to copy their failures, and now judges them too.

**Tests.** `regression.conflict_skips_committed_round` on real processes, and in `HelperRoundTest`, `WiderTokenFindsTheCommitOfATokenForOneReadKeyspace` and `LaterRoundFindsTheCommitThatAnEarlierRoundMissed`. All fail without the fix.

**Cost.** No further read. A wider token's helper gets `failed_precondition` if a one-keyspace token's unrelated helper committed with the same id and read keys, in a keyspace that it reads.
