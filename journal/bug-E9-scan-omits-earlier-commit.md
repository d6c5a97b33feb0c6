# Under clock skew a scan omits an earlier commit

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/known/scan_omits_earlier_commit.py`. No fix has been merged.

**Promises:** G10, G14 (whose conditions admit it).

**Steps:** One node's clock is 100 ms ahead. A client writes N to one key, and after the reply to a second key. Another writes photos. Scan repeatedly.

**Got:** 3 to 5% of scans show second > first.

**Expected:** None; the control had 0 of 4,197.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/transaction/owner_snapshot_set.cc:18,101`: the snapshot closes at the fastest clock, so a slower node's later commit falls below it until a heartbeat arrives.
