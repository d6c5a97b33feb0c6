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

**What remains.** The rerun applies again if the first token had one keyspace, and the rerun mutates only others. Its expected failure is `WiderTokensRerunInAnotherKeyspaceIsExpectedToApplyAgain`.
A rerun that mutates a key outside the first token's prefixes also applies again if its token lacks one of those prefixes, which makes it look like another office's first run, or if its helper is that of 0.2.0 (`ReleasedHelpersRerunWithAWiderTokenIsExpectedToApplyAgain`).

**Failed attempt.** Every round read its id in all keyspaces that its token may write, and counted a one-keyspace token's outcome with the same read keys. That refused the rerun.
But with one north volume unavailable, 7 of 40 helpers that used only south keys failed, against 0 of 40 without it: [C66](bug-C66-unused-keyspace-stops-helpers.md) for every round, at all times. A rerun's request equals a first run's, so the read cannot be limited to reruns.
