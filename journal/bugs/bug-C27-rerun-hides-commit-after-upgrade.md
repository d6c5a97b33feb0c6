# C27: a helper's rerun hides a commit of 0.2.0

Model-written. Found by a model that tested the transaction helpers' reruns.

**How it shows.** On 0.2.0, a helper debits 80 from a balance of 100. After the upgrade, a rerun with the same id raises its function's "insufficient funds" instead of `already_exists`. This wrong answer is possible for 24 hours after the upgrade. It is a remainder of [C19](bug-C19-helper-rerun-hides-commit.md).

**Cause, from reading.** An outcome of 0.2.0 has no helper summary, so `is_related_outcome` hides it from a round without mutations.

**Same mistake, not reproduced.** Outcomes from a backup of 0.2.0.

**Fix.** An outcome of an earlier release counts for every helper that finds it. A failure is skipped. A commit in a keyspace that the round only reads may be another transaction's, so it gives `failed_precondition` with its version.

**Cost.** Until those outcomes expire, an unrelated helper with the same id is refused too.

**Test.** `HelperRoundTest.ReleasedCommitInAReadKeyspaceRefusesTheRerun`.
