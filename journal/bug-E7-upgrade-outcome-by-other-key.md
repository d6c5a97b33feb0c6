# Upgrade outcome by other key

Model-written. Found by a model that tested the operator's tools. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/operations/upgrade-outcome-by-other-key.py`. No fix has been merged.

**G11, A7, G12, O24.** After the upgrade, outcomes stored by 0.1.0 are found only through the first mutation.

Steps: under 0.1.0, commit 20 transactions of two adds in one keyspace. Upgrade. Call `GetTransaction` with the second key. Resend each id with the same two mutations in the other order.

Got: 17 of 20 are `OUTCOME_NOT_FOUND`, and 17 of 20 apply twice.
Expected: the outcome, and the stored outcome or `already_exists`.

Repeated: 2 of 2. Control (committed after the upgrade) passes, 1 of 1. Resends in the original order are correct.

Cause: format 2 outcomes stay in the first mutation's volume. `read_coordinator.cc:29-31` searches only the id's volume and the given key's. `transaction_plan.cc:66` and `attempt.cc:38` search only the new request's first volume. The CHANGELOG's "whatever the keys and their order" and "any mutated key" state no exception.
