# C28: a helper's rerun is refused after a restore of unrelated keys

Model-written. Found by a model that tested the transaction helpers' reruns.

**How it shows.** A helper debits a balance in `north/`, and `south/c2/` is restored from an earlier backup. A rerun whose function fails gets `failed_precondition` instead of `already_exists`. It is a cost of the fix of [C19](bug-C19-helper-rerun-hides-commit.md).

**Cause, from reading.** `judge_helper_commit` calls `RestoreHistory::has_state_for_all_keys`, which checks every keyspace and ignores the outcome's `mutated_keyspaces`.

**Same mistake, not reproduced.** `is_reverted_for_all_keys` after a restore of one whole keyspace.

**Fix.** `is_commit_in_effect` checks only the mutated keyspaces. Another cluster's commit is still checked in all, because a mutated keyspace may be missing here.

**Cost.** None. The outcome does not list its keys, so a restore of other keys in a mutated keyspace still gives `failed_precondition`. `is_reverted_for_all_keys` is unchanged.

**Test.** `HelperRoundTest.OnlyARestoreOfAMutatedKeyspaceMakesACommitUncertain`. The remainder has the expected failure `RestoreOfOtherKeysIsExpectedToMakeACommitUncertain`.
