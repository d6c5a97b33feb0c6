# A slow node in a busy site was not named

Model-written. Found by a model that tested earlier suspicions.

**Symptom:** with three of a site's event loops busy and the fourth node delayed by 75 ms, status was `HEALTH_OK`.

**Cause:** one verdict both named a node and moved its work, so the conditions against the move also suppressed the report.

**Fix:** a second verdict, `is_slow_on_commit_path`, has the same round-trip thresholds and moves nothing. It gives the finding and the event `NODES_SLOW`, and ends after 5 good seconds.

**Test:** `SlowNodeVerdictTest.NodeInABusySiteIsNamedAndKeepsItsWork`.

**Cost:** one more field in the map. The node keeps its work, so its requests stay slow.
