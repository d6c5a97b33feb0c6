# C76: a plain Commit gets another token's failed condition

Model-written. Found by a model that tested the fixes of C73, C74 and C75.

**Symptom.** Two requests set `resendMayChangeConditions`, no `roundNumber`, an id such as `2027.1` and a condition on one key. One token is wider than the other. The first request failed its condition.
The second got `OUTCOME_CONDITION_FAILED`, with a conflict at exactly the version that it required. New in fa41872.

**Cause.** The second request equals a round of 0.2.0's helper. `judge_unnumbered_round` returned the other token's failure, so that such a helper would go on to the round that had committed.

**Fix.** It returns `failed_precondition` and stores nothing. That answer is true for both kinds of caller.

**Tests.** `HelperRoundTest.UnnumberedRequestNeverGetsTheFailureOfANestedToken`, and `regression.unrelated_commit_gets_other_tokens_failure` on real processes.
`ReleasedHelpersRerunWithAWiderTokenAppliesNothing` required the wrong answer for round 1, and now requires the refusal.

**Cost.** After a change of token, the rerun of 0.2.0's helper can be refused although no round has committed.

**What remains.** The second request is refused, while 0.2.0 committed it if the two mutate different keyspaces. The expected failures are `known/unrelated_commit_is_refused` and
`RequestWithARoundIdIsExpectedToBeRefusedAfterTheFailureOfANarrowerToken`. The latter has the pair of tokens that `ResendWithARoundIdIsExpectedToMissItsFailureAfterARelatedCommit` (C37) had before fa41872; C37 shows only if the second request commits.

No answer suits both callers. Take the sequence: token A fails `ID.1`, token B sends `ID.1`, token A sends `ID.2`. For plain requests both later ones must commit. For two runs of 0.2.0's helper only one may, and the requests are the same.

**Rejected.**

- Applying the rule for replaced tokens only to requests with a `roundNumber`, or only in a keyspace that both mutate. The rerun of 0.2.0's helper then applies twice, which is worse than a refusal.
- Refusing only if a later round has committed. The first run's next round may still be in flight.
- Exempting requests without read keys. 0.2.0's helper may read no keys, and its rerun with a wider token would apply twice in one keyspace, which 0.2.0 prevented. 0.2.0 refused such a plain request too.
