# Releasing locks stalled the event loop

Model-written. Found by the models that tested transactions (`transactions/lock_queue_stalls_nodes`) and histories (`history/quadratic-lock-release`).

**Symptom.** A queue on one record, or eight large batches, stopped an owner's event loop for 6 to 22 s, and nodes were evicted.

**Cause.** For each of its keys, a release checked every key of every waiter, and each check walked the earlier waiters.

**Fix.** A waiter is indexed under the one key that blocks it, by mode and rank, and a release stops at the first waiter of each mode that this key still blocks.
A request counts the keys that it holds behind others, and is notified once. A waiting attempt's tick also grants an add whose ordering has ended; before, that add waited for a release.

**Tests.** `LockTable.WithdrawingAQueueTakesLinearWork` and `ReleasingLargeRequestsTakesLinearWork` count comparisons: without the fix 10.7 and 14.0 million, against bounds of 4,000 and 40,000.
`WaitingAddIsGrantedOnceItNeedsNoOrder` covers the tick, and fails without the fix.
Both reproductions pass on real processes. Their variants were not run.

**Cost.** One tree node for each key of a waiting request. Throughput was not measured. A release is still linear in the holders of its keys.
