# C72: another office's failed round made a wider token's rerun apply again

Model-written. Found by a model that tested the fixes of C35, N8 and C67.

**Cause.** `judge_round` returned that failure before it looked for a narrower token's commit, so the helper began another round.

**Fix.** For a round with mutations, the commit comes first.

**Test.** `regression.other_offices_failure_hides_commit`, on real processes.

**Cost.** That rerun gets `failed_precondition` (C34).
