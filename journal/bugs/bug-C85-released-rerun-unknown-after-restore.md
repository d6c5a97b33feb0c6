# C85: 0.2.0's helper reports `unknown` in every rerun after a restore

Model-written. Found by a model that tested the fixes of C80 and C81.

**Symptom.** Office B committed `receipt.1` with a shared key, and a restore reverted it. Office A's `receipt.1` then failed its condition without that key. Each rerun of A whose first mutation had the key reported `unknown`, and never committed.

**Cause.** `judge_unnumbered_round` answered `already_exists` because it expected the helper's lookup to return the failure. It predicted that from a chain in which B's commit was hidden. The real lookup selected B's commit, and found nothing because that was reverted.

**Fix.** If the lookup in the whole chain would find nothing, `Commit` returns the helper's failed condition directly, as it does if `check_round_lookup` would refuse the lookup.
While a restore leaves B's write uncertain, the lookup fails with that restore's `failed_precondition`, and the helper reports `unknown`.

**Test.** `HelperRoundTest.ReleasedHelperGetsItsFailureAfterAnotherOfficesCommitIsReverted`, which fails without the fix.

**Cost.** No further read, and no change for an id that only one token uses.
