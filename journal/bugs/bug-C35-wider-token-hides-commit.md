# C35: a wider token hides its commit

Model-written. The model that fixed C34 found it.

**Shown.** A token for one keyspace committed, and was replaced by a wider one. The rerun, which read only other keyspaces, passed on its function's error.

**Cause.** The first token's outcome is only in its keyspace, and a round without mutations queried only the keyspaces that it read.

**Fix.** Such a round queries every keyspace that its token may write. The rerun gets `failed_precondition` with the commit's version.

**Cost.** A function's error that needs validation waits for one volume of each of those keyspaces, also at the other site. A token for one keyspace is not affected.

**Test.** `HelperRoundTest.WiderTokenFindsTheCommitOfATokenForOneUnreadKeyspace`.

## Reruns with mutations

**Shown.** Reading the code for the remainder showed a wider case. A wider token's rerun applied again whenever it mutated one key outside the first token's prefixes, even in the same keyspace.

**Cause.** A round with mutations ignored every outcome of a token that could not have sent it (E15).

**Fix.** `judge_overlapping_tokens` also judges such a round, but only by helpers that read the same keys and whose prefixes the caller's cover. The round skips their failures, and gets `failed_precondition` for their commit.

**Cost.** A wider token's helper is refused if a narrower token's unrelated helper committed with the same id and exactly the same read keys. There is no further read.

**Tests.** `WiderTokensRerunWithANewKeyAppliesNothing`, `WiderTokenCommitsOnceAfterTheFailuresOfANarrowerToken` and `test_rerun_with_a_wider_token_applies_nothing`.

## The rule

Since [C73](bug-C73-conflict-skips-committed-round.md) and [C74](bug-C74-narrower-token-applies-again.md), `is_run_of_nested_token` decides. If two helpers have the same id and read keys, and one's token is wider than the other's, each skips the other's failures and is refused by its commit, in every keyspace that it reads outcomes from.
The helpers of 0.2.0 are refused by such a failure too (`ReleasedHelpersRerunWithAWiderTokenAppliesNothing`); see [C76](bug-C76-other-tokens-failure.md).

A randomized run on real processes used 8 tokens and four runs per id, with conflicts, in sequence and concurrently. In 5,139 ids, every second commit was of one of the two kinds below.

**What remains.** In both cases the rerun's requests equal those of a first run that must succeed.

- The runs share no keyspace, because a token for one keyspace uses its id only there. The expected failures are `WiderTokensRerunInAnotherKeyspaceIsExpectedToApplyAgain` and `NarrowerTokensRerunInAnUnusedKeyspaceIsExpectedToApplyAgain`. 0.2.0's helper copies no failures, so each of its rounds counts, also in earlier runs (`RerunIsExpectedToMissAReleasedHelpersRoundsInAnotherKeyspace`). Only a further read or write in every first run could join them; see the failed attempt.
- Neither token covers the other, and the rerun mutates a key outside the old prefixes, or one token has a single keyspace. The expected failure is `RerunOfATokenThatGainedAndLostAPrefixIsExpectedToApplyAgain`. Tokens have no lineage, so a refusal would also hit the two offices of `CommitOfAnOverlappingTokenIsNeitherClaimedNorHidden`.

**Failed attempt.** Every round read its id in all keyspaces that its token may write, and counted a one-keyspace token's outcome with the same read keys. That refused the rerun.
But with one north volume unavailable, 7 of 40 helpers that used only south keys failed, against 0 of 40 without it: [C66](bug-C66-unused-keyspace-stops-helpers.md) for every round, at all times. A rerun's request equals a first run's, so the read cannot be limited to reruns.
