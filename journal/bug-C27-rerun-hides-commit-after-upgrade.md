# C27: a helper's rerun hides a commit of 0.2.0

Model-written. Found by a model that tested the transaction helpers' reruns. Open; no fix was attempted.

**How it shows.** On 0.2.0, a helper debits 80 from a balance of 100. After the upgrade, a rerun with the same id raises its function's "insufficient funds" instead of `already_exists`. This wrong answer is possible for 24 hours after the upgrade. It is a remainder of [C19](bug-C19-helper-rerun-hides-commit.md).

**Cause, from reading.** An outcome of 0.2.0 has no helper summary, so `is_related_outcome` hides it from a round without mutations.

**Same mistake, not reproduced.** Outcomes from a backup of 0.2.0.

**Test.** None. CI has no programs of 0.2.0, and `tests/upgrade/format-3.tar.xz` has no helper's commit: none of its transaction ids ends in a round number. A test needs an archive with one.
