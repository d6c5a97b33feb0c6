# A controller's restart during a site outage ends failover

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/known/controller_restart_stops_failover.py`. No fix has been merged.

**Promises:** B8, B11 (F22 admits it).

**Steps:** North loses power. Restart `south-c1`. Fail one of South's four disks.

**Got:** No commit for 35 s; `NO_CONTROLLER_QUORUM`.

**Expected:** Failover within South.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/controller/etcd/start_policy.cc:95-96`.
