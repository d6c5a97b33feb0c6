# LD9: an abandoned recovery outranks a later one

Model-written. Found by a model-written tester of the fix for LD4. It was never released.

**Symptom.** South recovered alone and was lost. North then recovered alone and served. When South returned, its controllers fenced the live quorum, and both sites committed on one record.

**Cause.** The fix for LD4 removed the clock from the generation, so two recoveries that did not know each other were ordered by their controllers' ids.

**Fix.** The clock gives the round a floor again. Uniqueness, the order after every known generation and the nodes' promises do not depend on it.
Rounds that kept revisions below 2^53 would have lasted over an hour, and two site losses can be closer than that.

**Remains.** If the later recovery's clock is behind the earlier one's, the same happens, and status shows `MAP_CONFLICT`. 0.3.0 had that limit too. Refusing to fence the live quorum would not stop the returning site from serving.
[No clock-free order exists](../decisions/undecidable-losses.md). `tests/known_issues/abandoned_recovery_serves_after_return.py` shows both sites committing on one record.

| Option, not built | Why not |
|---|---|
| A node that sees a conflicting map stops serving. | The abandoned site's return would then stop the live one too, even with right clocks. |
| A controller registers no reopened disk while a node with a conflicting map reports that it serves. | It is the one to try: it needs no order, and spares the live site. It needs a new field in reports, and a wait for the nodes that the map has fenced. It cannot help while the link is down. |

**Test.** `RecoveredMap.ClockOrdersOnlyRecoveriesThatDoNotKnowEachOther`.
