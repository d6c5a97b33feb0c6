# `controller recover` deletes acknowledged writes that only rebuilt copies hold, under `HEALTH_OK`

Model-written. Found by a model that tested the fixes.

After `controller recover` a volume waits for the other site, the operator brings that site back with every disk intact, and the cluster then serves an older value and reports no finding.

**Promises:** B4, B7, G7; D4 ("volumes wait unless they are known to be current"); docs/controllers.md ("Bring back its other disks, *or* give up those writes").

**Steps:** Put `valid`. South loses power. The North node with the volume's copy is killed, and the volume is rebuilt on other North nodes. Put `revoked` (acknowledged, two disk groups).
Everything loses power. Start South; `controller recover`; start North's nodes, then its controllers one at a time. Get.

**Got:** `valid`, `HEALTH_OK`, no finding, without any `declare-lost` or `accept-loss`. **Expected:** `revoked`, or a volume that waits.

**Repeats:** 3 of 3 (one with `--two-copies`, the default `copies_per_site`, where two North nodes stop in turn). **Control** (no North node is killed): `revoked`, exit 0.

**Cause:** recovery waited only for the members that the *recovered* map knows. The lost controllers had evicted those too, so all of them answered, and all were outdated.
The copies with the write were not in that map, so their nodes deleted them.

**Fix:** unless the running nodes prove that no lost configuration committed, the recovered map gives every other disk an `inventory_revision` and takes all members out of sync.
A node deletes no copy on such a disk, and reports the last epoch of each. The controller lists the copies with a lost epoch, and raises `activated_epoch` to it, so nothing older is served without `accept-loss`.
Volumes and commit logs recover once every such disk has reported or is declared lost, and every listed copy has answered. An empty mount point does not count. `disk remove`, `disk replace` and `accept-loss` refuse while a disk is awaited.

**Rejected:** listing every disk as a copy of every volume. That is 2.4 million entries at full size.

**Tests:** `ForcedRecoveryTest.*` in the simulator.

**Cost:** one disk that does not return stops all volumes until it is declared lost. Three new fields in the map and in reports.

Nodes, disks and keyspaces that the lost revisions added have [their own fix](bug-D4-added-nodes.md).
