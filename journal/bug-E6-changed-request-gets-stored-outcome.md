# A changed request is taken for a resend when only one sets `resendMayChangeConditions`

Model-written. Found by a model that tested transactions and scans. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/transactions/changed_request_gets_stored_outcome.py`. No fix has been merged.

**Promise:** G12.

**Steps:** under one id and with equal mutations, send a request with the flag and a false condition, and one without the flag and without conditions, in either order.

**Got:** the request without conditions returns `OUTCOME_CONDITION_FAILED`. In the other order, the request with the false condition returns `OUTCOME_COMMITTED`.

**Expected:** `already_exists` for the second request.

**Repeated:** 3 of 3. Control (neither sets the flag): passes.

**Cause:** the flag only leaves the conditions out of the request's hash, and is not hashed itself (`transaction_plan.cc:56-59`).
