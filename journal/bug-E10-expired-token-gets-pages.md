# An expired feed token gets unavailable, and then pages

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/known/expired_token_gets_pages.py`. No fix has been merged.

**Promises:** N7 (N8 admits the first).

**Steps:** Let a token expire. South loses power. Then North's disks fail.

**Got:** `unavailable` throughout 20 s of the outage; then empty pages with `isCaughtUp: true`.

**Expected:** `aborted`, as before the faults.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/node/change_coordinator.cc:156`; line 153 drops a volume's read and leaves `is_caught_up` true.
