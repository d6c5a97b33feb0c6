# C29: helper skips round of other office

Model-written. Found by a model that tested restores and transaction ids.

**Open.** No fix has been attempted. Its expected failure is `tests/known_issues/known/helper_skips_round_of_other_office.py`.

**Severity:** wrong answer (applied twice). No fault. New in 85cd96f (by reading).

**Promise:** K5, G11.

**Shown:** offices a and b may write `north/stock/` and their own prefix, and use one id. b's function fails in round 1. The node answers with a's stored failure and `nextRoundNumber` 2, and b commits `ID.2`.
b's rerun has mutations in round 1, for which a's failure is foreign, so `ID.1` commits too. `north/b/issued` is 2.

**Cause:** `is_foreign_outcome`, src/node/restore_guard.cc:52-59, depends on each round's mutations, so a skipped round is not closed for later runs.

**Same mistake:** helper_skips_restored_round.py. Not run: round 1 mutates only the shared prefix, and the rerun's also the office's own.
