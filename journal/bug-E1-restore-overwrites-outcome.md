# A restore overwrites an outcome, and a resend applies twice

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/known/restore_overwrites_outcome.py`. No fix has been merged.

**Promises:** G11, R8.

**Steps:** Two clusters use one transaction id for different keys. Restore a prefix of the first into the second. Resend the second's add, whose key is outside that prefix.

**Got:** It commits again: 200.

**Expected:** The stored outcome, and 100.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/client/restore_session.cc:60` skips only equal outcomes, and `src/node/restore_guard.cc:137-139` overwrites unconditionally.
