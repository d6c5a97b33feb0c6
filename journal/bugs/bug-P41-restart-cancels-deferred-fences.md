# P41: a restart cancelled the fences of a site that was declared lost

Model-written. A lead from reading the fix of [P21](bug-P21-recover-registers-lost-site.md), confirmed in the simulator but not on real processes.

**Symptom.** `controller recover` runs on South, which the lost revisions had declared lost. Nodes of North report their inventories and restart before its last node returns. South stayed registered although no volume needed it (O12). No write was lost.

**Cause.** `plan_deferred_fences` decides once, when the last inventory arrives. A disk that was down at that moment counted as lost, even one whose node had only just started.
While North was down, the planner also created configurations with only South's disks, whose evidence a recovery then needed.

**Fix.** While fences are deferred, another disk's inventory counts only while that disk is in service, and the planner creates no configuration with only deferred disks.
Deciding later, while the volumes serve, was rejected: the fences would then remove copies of newly acknowledged writes.

A disk that stopped between the last inventory's revision and the next one could still cancel the fences. The revision that ends the wait, by an inventory or by `declare-lost`, now also decides them (`add_deferred_fences`).

**Cost.** During such a recovery, all volumes also wait for a disk that stops after its inventory, until it returns or is declared lost.

**Tests.** `ForcedRecoveryTest.SiteThatWasDeclaredLostIsFencedAlthoughTheOtherRestartsDuringTheWait`, `...AlthoughTheOtherStopsAsTheWaitEnds` and `...InTheRevisionOfTheLastDeclareLost` fail without the fix.
