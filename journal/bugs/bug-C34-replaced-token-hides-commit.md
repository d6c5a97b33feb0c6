# C34: a replaced token hides its commit

Model-written. Found by a model that tested the clients. After an office's token was replaced by one with more prefixes, a rerun passed on "insufficient funds" for its own commit.

[C31](bug-C31-helper-reports-commit-of-other-office.md) has the cause, fix, cost and test.

**What remains.** The rerun gets `failed_precondition` instead of the promised `already_exists`, because the commit may be another transaction's. The expected failure is `CommitOfAReplacedTokenIsExpectedToBeUncertain`.
