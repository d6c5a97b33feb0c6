# Batch reads of a busy ledger timed out

Model-written. Found by a model that tested transactions and scans (`background_get_starved_by_adds`).

**Symptom.** With 1,500 counter adds a second on one record, a batch or report Get of it ended with `unavailable`, and so did a batch put.

**Cause.** Adds pass waiters of a lower priority, and overlapping adds never leave the key without a holder.

**Fix.** A read that has waited 100 ms waits as a counter's read does. A commit whose lock wait has timed out does so in its next attempt, and gets a busy reply if that is too late.
Merely stopping adds from passing was rejected: a waiter of a lower priority wounds no holder, so that can deadlock.

**Tests.** `HotRecordTest.BatchGetIsNotStarved` and `BatchCommitIsNotStarved` fail without the fix. The reproduction passes on real processes.

**Cost.** Counters that add to the record wait once for its holders, or for one batch commit.
