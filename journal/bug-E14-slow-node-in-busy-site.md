# A slow node in a busy site is not named

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/known/slow_node_in_busy_site.py`. No fix has been merged.

**Promises:** M4, F8 (whose conditions admit it).

**Steps:** Gets keep three of North's event loops busy. Delay the fourth node by 75 ms.

**Got:** `HEALTH_OK` without a finding after 20 s.

**Expected:** `NODES_SLOW`.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/controller/slow_node_detector.cc:66` suppresses the report together with the ownership move.
