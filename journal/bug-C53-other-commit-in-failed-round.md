# C53: a rerun reports another helper's commit

Model-written. A model that tested the fix of C38 found it. Open, and not attempted.

**Symptom.** Helper A commits in round 2. Helper B, with the same id and other read keys, then commits in round 1. A's rerun is told that it committed other mutations, with B's version.

**Cause.** A's failure in round 1 does not reserve that round against B, and `judge_round` ranks B's commit above it. 0.2.0 has the bug too.
C38's fix brought back one variant, and stays, because C38 reported a commit as failed.

**Possible fix.** If a round has the caller's own failure, ignore commits whose read keys are known to differ.

**Test.** `known/other_commit_in_failed_round`, an expected failure.
