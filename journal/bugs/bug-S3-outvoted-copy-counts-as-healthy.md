# S3: an outvoted copy counted as healthy

Model-written. A model that tested the fix of E5 found it: `copies/outvoted_copy_counts_as_healthy`.

**Symptom.** With one correct and one outvoted copy, status showed two healthy copies and one survivable failure. After the correct copy failed, it showed no `VOLUMES_UNAVAILABLE`.

**Cause.** Status and the planners counted in-sync members. So the planners also deleted correct stale copies, dropped a correct member as surplus, shed a site's only correct copy, and left the replacement of the last correct copy log-only.

**Fix.** All of these count usable copies, as do the repair priority and the test of whether a site has caught up.

**Tests.** `OutvotedCopyTest.IsNotCountedAsHealthy`, `OutvotedPlanningTest`. The repair priority and the caught-up test have none of their own.

**Cost.** Stale copies keep their space until the outvoted copy is replaced. An outvoted copy is deleted, and its evidence lost, if both sites have their target without it.
