# A Commit whose condition fails gets a stored `invalid_argument` instead

Model-written. Found by a model that tested transactions and scans. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/transactions/add_error_hides_failed_condition.py`. No fix has been merged.

**Promises:** A3; K4 by reading, since the helpers retry only conflicts.

**Steps:** read `south/status/c0`. Another transaction replaces it and `north/{c0}/balance` with text. Commit an add to the balance, with a condition on the old version of the status.

**Got:** `invalid_argument`, "the record holds text", 10 times of 10.

**Expected:** `OUTCOME_CONDITION_FAILED` with the conflict, as when both records share a volume.

**Repeated:** 3 of 3. Control (one tag): passes.

**Cause:** the first refusing vote decides the outcome (`commit_coordinator.cc:184`, `:288-292`), although conditions in other volumes are still unchecked. Within one volume, conditions come first (`attempt_records.cc:71`).
