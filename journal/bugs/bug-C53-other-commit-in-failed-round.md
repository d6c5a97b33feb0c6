# C53: a rerun reports another helper's commit

Model-written. A model that tested the fix of C38 found it.

**Symptom.** Helper A commits in round 2. Helper B, with the same id and other read keys, then commits in round 1. A's rerun is told that it committed other mutations, with B's version.

**Cause.** A's failure in round 1 does not reserve that round against B, and `judge_round` ranked B's commit above it. 0.2.0 has the bug too.
C38's fix brought back one variant, and stays, because C38 reported a commit as failed.

**Fix.** If a round has a failure of the caller's helper, `hide_commits_of_failed_round` ignores commits whose read keys are known to differ. Without a round number, a commit with equal mutations still counts, because a resend may change its conditions.

**Cost.** None.

**Test.** `HelperRoundTest.OtherHelpersCommitInAFailedRoundIsNotReported`.
