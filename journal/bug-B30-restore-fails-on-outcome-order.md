# B30: restore fails on outcome order

Model-written. Found by a model that tested restores and transaction ids.

**Open.** No fix has been attempted. Its expected failure is `tests/known_issues/known/restore_fails_on_outcome_order.py`.

**Severity:** outage; new in b277adf (by reading).

**Promise:** R7, R8; D10 ("a rerun makes progress").

**Shown:** C is rolled back, and a client resends a discarded transaction, which runs again. D restores a backup from before the rollback, then one from after it.
Each run exits 3 with "outcomes are not in ascending order of transactionId". The restore stays `lacks_outcomes`, so every commit in its range gets `failed_precondition`.

**Cause:** `OutcomeMerger::merge_outcomes`, src/common/outcome_merger.cc:84-102, emits a chain's restored slots and then its marked stored slots. So slot ids repeat or descend,
which src/node/request_validation.cc:154 refuses. Sorting is not enough: in the script both are slot 0.
