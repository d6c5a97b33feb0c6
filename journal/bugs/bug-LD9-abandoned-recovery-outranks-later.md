# LD9: an abandoned recovery outranks a later one

Model-written. Found by a model-written tester of the fix for LD4. It was never released.

**Symptom.** South recovered alone and was lost. North then recovered alone and served. When South returned, its controllers fenced the live quorum, and both sites committed on one record.

**Cause.** The fix for LD4 removed the clock from the generation, so two recoveries that did not know each other were ordered by their controllers' ids.

**Fix.** The clock gives the round a floor again. Uniqueness, the order after every known generation and the nodes' promises do not depend on it.
Rounds that kept revisions below 2^53 would have lasted over an hour, and two site losses can be closer than that.

**Remains.** If the later recovery's clock is behind the earlier one's, the same happens, and status shows `MAP_CONFLICT`. 0.3.0 had that limit too. Refusing to fence the live quorum would not stop the returning site from serving.

**Test.** `RecoveredMap.ClockOrdersOnlyRecoveriesThatDoNotKnowEachOther`.
