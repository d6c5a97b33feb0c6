# A few hundred status pollers stop failover and get healthy nodes evicted

Model-written. Found by a model that tested tokens and input limits. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/guards/status-polling-stops-failover.py`. No fix has been merged.

**Promises:** B8, F1, F5.

**Steps:** 4+4 nodes with the full-size 4,032 volumes. 570 or 760 clients with an office's reader token send the dashboard's `GetStatus`, each at most once a second. Kill site south.

**Got:** no commit for 50 s, until the polling stops. Healthy north nodes are evicted as "unreachable". Twice, nothing committed 25 s after it stopped; in the one inspected, all 4,032 volumes were stopped, and recovery waited for the dead south disks.
**Expected:** commits within 30 s; busy refusals for pollers.

**Repeats:** 6 of 6; with the dashboard's 1 s pause after each reply, 3 of 6. One run each: 380 clients, 44.7 s; 190 clients, 2.1 s. Control (`ListEvents`): 0.4 s, 3 of 3.

**Cause:** `controller.cc:328-331` builds each status (8 ms, even with `omitVolumes`) on the event loop that detects failures, without cache, limit or deadline. `admin_forwarder.cc:136` resends each call every 300 ms. `controller.cc:326` relays them on the control lane. Admin reads skip admission (`api_service.cc:144`).

**Same mistake (by reading):** `/metrics`, `ListEvents`, `ListTokens`; the nodes' fallback builds a status per call (`admin_forwarder.cc:68`).
