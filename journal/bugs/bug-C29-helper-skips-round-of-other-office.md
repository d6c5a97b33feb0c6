# C29: helper skips round of other office

Model-written. Found by a model that tested restores and transaction ids.

**Severity:** wrong answer (applied twice). No fault. New in 85cd96f (by reading).

**Promise:** K5, G11.

**Shown:** offices a and b may write `north/stock/` and their own prefix, and use one id. b's function fails in round 1. The node answers with a's stored failure and `nextRoundNumber` 2, and b commits `ID.2`.
b's rerun has mutations in round 1, for which a's failure is foreign, so `ID.1` commits too. `north/b/issued` is 2.

**Cause:** `is_foreign_outcome`, src/node/restore_guard.cc:52-59, depends on each round's mutations, so a skipped round is not closed for later runs.

**Same mistake:** [C30](bug-C30-helper-skips-restored-round.md). Not run: round 1 mutates only the shared prefix, and the rerun's also the office's own.

**Fix.** Before `skip_failed_rounds` lets a helper pass a round, it stores a failure with that helper's read keys and token prefixes in each of the round's keyspaces that lacks one. The write is conditional on the chain, so a concurrent commit of the round prevents it.

**Cost.** One more commit when a run first skips such rounds. A concurrent change of the chain gives `unavailable`. A round without mutations can cause this write, even with a reader's token.

**Test.** `HelperRoundTest.RoundSkippedForAnotherOfficesFailureStaysFailed` and `RoundIsNotSkippedIfAConcurrentRunCommitsIt`.
