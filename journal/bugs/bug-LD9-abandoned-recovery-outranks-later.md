# LD9: an abandoned recovery outranks a later one

Model-written. Found by a model-written tester of the fix for LD4. It was never released.

**Symptom.** South recovered alone and was lost. North then recovered alone and served. When South returned, its controllers fenced the live quorum, and both sites committed on one record.

**Cause.** The fix for LD4 removed the clock from the generation, so two recoveries that did not know each other were ordered by their controllers' ids.

**Fix.** The clock gives the round a floor again. Uniqueness, the order after every known generation and the nodes' promises do not depend on it.
Rounds that kept revisions below 2^53 would have lasted over an hour, and two site losses can be closer than that.

**Second fix, for a later recovery whose clock is behind.** All controllers then adopt the abandoned map, and [no clock-free order exists](../decisions/undecidable-losses.md).
But a restarted node serves only after a controller has registered its disks. While no disk runs under a recovered map, the controllers register none as long as a node with fenced data reports a map from before that recovery.
The site that never stopped thus keeps serving alone, and status shows `MAP_CONFLICT`.

| Option | Verdict |
|---|---|
| A node that sees a conflicting map stops serving. | Not built. The abandoned site's return would stop the live one too, even with right clocks. |
| Wait for a new field, "this node serves". | Not needed, and not enough: the other site's nodes may restart too. The reported revisions and UUIDs suffice, and 0.3.0 sends them. |
| Wait for `has_map_conflict`. | Not built. A node sets it only after it has been offered the map, which races with the registration. |
| Register no reopened disk at all during a conflict. | Not built. With right clocks, the abandoned site's return would keep each restarted node of the live site out. |

**Cost.** After a forced recovery, a blackout lasts up to 5 s longer from the controllers' start while the map has a fenced disk whose node is silent.
If the live site stops completely while the abandoned site's nodes run, it resumes only once the operator has stopped those, as the runbook of `MAP_CONFLICT` says.

**Remains.** Both sites still serve in these cases:

- The abandoned site's nodes never stopped, for example because they were paused. They need no controller, and neither site can tell which one is to stop. `tests/known_issues/paused_recovery_serves_after_return.py` shows it.
- The abandoned site returns while it hears no node of the other for 5 s. It then sees exactly what it would after a blackout with the other site destroyed, and there it must serve.

**Tests.** `RecoveredMap.ClockOrdersOnlyRecoveriesThatDoNotKnowEachOther`, `HistoryConflictTest` and `tests/regression/abandoned_recovery_serves_after_return.py`.
