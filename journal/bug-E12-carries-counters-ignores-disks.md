# "Carries counters" ignores disk speed

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/known/carries_counters_ignores_disks.py`. No fix has been merged.

**Promises:** M12 (whose conditions admit it).

**Steps:** Counters read 8 MB/s from North. South's two disks are limited to 1 MB/s each. North loses power.

**Got:** Status had said `yes` and `HEALTH_OK`. In one run 6% of the reads then succeed.

**Expected:** `no`, or reads that succeed.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/node/statistics_collector.cc:36` has no obstacle for disk throughput.

**Not attempted.** No existing measurement shows the limit: the slow disks serve no reads before the failover, and their small idle probes cannot tell low throughput from a seek. A fix needs a periodic read benchmark of every disk, which competes with counters, and an estimate of the reads that would miss the other site's cache.
