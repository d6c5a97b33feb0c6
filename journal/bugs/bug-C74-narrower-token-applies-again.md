# C74: a rerun applies again after its token is narrowed to one keyspace

Model-written. Found by a model that tested the fixes of C35, N8 and C67.

**Cause.** Such a token implies `omits_condition_keyspaces`, so `is_related_outcome` hides a commit that mutated only other keyspaces.

**Same mistake.** The narrower token also missed the wider one's failed rounds, and so committed round 1 although round 2 had committed in its own keyspace. A function's error hid the commit too.

**Fix.** That of [C73](bug-C73-conflict-skips-committed-round.md). The rerun skips the wider token's failures, and gets `failed_precondition` for its commit.

**Rejected.** Making the outcome related. That gives `already_exists`, which an office would take for its own commit if a central helper had used its id and read keys.

**Tests.** `regression.narrower_token_applies_again` on real processes, and in `HelperRoundTest`, `TokenForOneKeyspaceFindsTheCommitOfAWiderToken` and `TokenForOneKeyspaceSkipsTheCopiedFailureOfAWiderToken`. All fail without the fix.

**Cost.** No further read. Such a central helper makes the office's helper fail with `failed_precondition`, if the read keys include one of the office's keyspace.

**What remains.** A first run that neither read nor mutated the new token's keyspace; see [C35](bug-C35-wider-token-hides-commit.md).
