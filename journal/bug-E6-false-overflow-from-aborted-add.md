# A valid add gets a stored overflow error because of an add that never commits

Model-written. Found by a model that tested transactions and scans. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/transactions/false_overflow_from_aborted_add.py`. No fix has been merged.

**Promises:** G10, G15, A5.

**Steps:** one client repeatedly sends an add of 2^63 - 1,000,000 under a false condition in another keyspace; none commits. Another client adds 2,000,000 to the same record, which is absent.

**Got:** 13 of 40 adds fail with `invalid_argument`, "exceed the 64-bit integer range". The failure is stored, so a resend on the idle cluster repeats it. The record is still absent: no serial order overflows.

**Expected:** all 40 commit.

**Repeated:** 3 of 3. Control (the rejected delta is 1): passes.

**Cause:** `RecordView::check_add` (`record_view.cc:38-43`) includes undecided deltas, and the coordinator stores that as a final outcome (`commit_coordinator.cc:288-292`) instead of waiting or retrying.

**Same mistake (by reading):** two concurrent attempts of one transaction with a delta of at least 2^62 count each other.
