# The webhook stays at `degraded` while 98% of counter commits fail

Model-written. Found by a model that tested monitoring. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/monitoring/webhook_misses_escalation.py`. No fix has been merged.

**Promise:** M17 (new critical codes at once).

**Steps:** slow every disk by 700 ms; clients have a 1 s timeout. Under a light load `COUNTERS_REFUSED` is posted as degraded. Raise the load.

**Got:** status is `HEALTH_CRITICAL` throughout the 25 s observed, and 2,994 of 3,064 commits fail. Nothing more is posted, so a receiver that pages on `critical` never pages.
**Expected:** a post with `critical`.

**Repeats:** 2 of 2. Control (peak load at once): `critical` is posted.

**Cause:** `alert_policy.cc:49-55` compares code names, without their health.

**Same mistake (by reading):** `NO_CONTROLLER_QUORUM`, which also has two severities (`health_findings.cc:88`).
