# C32: a rerun applies twice after the upgrade

Model-written. Found by a model that tested the clients. A rerun that mutated another keyspace than 0.2.0's commit applied twice.

[C27](bug-C27-rerun-hides-commit-after-upgrade.md) has the cause, fix, cost and test.

**What remains.** The rerun gets `failed_precondition` instead of the promised `already_exists`, because the commit may be another transaction's. The expected failure is `ReleasedCommitInAnotherKeyspaceIsExpectedToBeUncertain`.
