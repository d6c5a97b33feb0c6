# C74: a rerun applies again after its token is narrowed to one keyspace

Model-written. Found by a model that tested the fixes of C35, N8 and C67.

**Cause.** Such a token implies `omits_condition_keyspaces`, so `is_related_outcome` hides a commit that mutated only other keyspaces.

**State.** Open, and not attempted. Counting that commit could let a central helper with the same read keys take an office's id.

**Expected failure.** `known/narrower_token_applies_again`.
