# C73: after a conflict, a wider token's rerun commits again

Model-written. Found by a model that tested the fixes of C35, N8 and C67.

**Cause.** `is_related_outcome` hides the commit of a token for one keyspace from a round 1 that mutates only others, and round 2 never reads round 1's commits.

**State.** Open, and not attempted. `hide_unrelated_outcomes` and `find_round_failure` would have to keep outcomes with the same read keys for which `covers_token` holds.

**Expected failure.** `known/conflict_skips_committed_round`.
