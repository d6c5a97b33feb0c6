# One client's short timeouts make status critical

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/known/short_timeouts_degrade_status.py`. No fix has been merged.

**Promises:** M3, M7 (whose conditions admit it).

**Steps:** One client commits with a 5 ms timeout over a 10 ms link. All commits of another client succeed.

**Got:** `HEALTH_CRITICAL`, `COUNTERS_REFUSED`.

**Expected:** `HEALTH_OK`.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/cluster/counter_service.cc:145` counts every missed deadline.
