# C37: failure outranks released commit

Model-written. Found by a model that tested the helpers' reruns.

**Shown.** 0.2.0's helper got a stored failure of the round that it had committed, and committed the next round too.

**Cause.** `judge_commit` ranked a failure above `already_exists`. New in 403cf65.

**Fix.** `judge_unnumbered_round` judges commits first. If the helper's lookup would return a failure instead of the commit, the answer is `failed_precondition`.

**Cost.** With `resendMayChangeConditions`, a resend of a failed request is refused once a related request has committed under its id, if that ends in `.N`: nothing tells it from a round of 0.2.0's helper (`ResendWithARoundIdIsExpectedToMissItsFailureAfterARelatedCommit`).
A request with any other id gets its own failure, and `already_exists` instead of another request's (`DirectCommitGetsItsOwnFailureAndNoOtherRequests`).

**Test.** `HelperRoundTest.ReleasedHelperGetsNoFailureOfACommittedRound` and `FailureOfAnEqualRequestDoesNotHideAReleasedHelpersCommit`.
