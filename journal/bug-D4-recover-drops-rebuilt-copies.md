# `controller recover` deletes acknowledged writes that only rebuilt copies hold, under `HEALTH_OK`

Model-written. Found by a model that tested the fixes.

**Open.** Its expected failure is `tests/known_issues/operations/recover-drops-rebuilt-copies.py`. No fix has been tried.

**Severity:** loss. The D4 fix is incomplete.

After `controller recover` a volume waits for the other site, the operator brings that site back with every disk intact, and the cluster then serves an older value and reports no finding.

**Promises:** B4, B7, G7; D4 ("volumes wait unless they are known to be current"); docs/controllers.md ("Bring back its other disks, *or* give up those writes").

**Steps:** Put `valid`. South loses power. The North node with the volume's copy is killed, and the volume is rebuilt on other North nodes. Put `revoked` (acknowledged, two disk groups).
Everything loses power. Start South; `controller recover`; start North's nodes, then its controllers one at a time. Get.

**Got:** `valid`, `HEALTH_OK`, no finding, without any `declare-lost` or `accept-loss`. **Expected:** `revoked`, or a volume that waits.

**Repeats:** 3 of 3 (one with `--two-copies`, the default `copies_per_site`, where two North nodes stop in turn). **Control** (no North node is killed): `revoked`, exit 0.

**Cause:** `src/replication/recovery_evidence.cc:53` and `src/cluster/evidence_tally.h:31` wait only for the members of the last configuration that the *recovered* map knows. The lost controllers had
evicted those members too, so all of them answer, and all are outdated. The copies with the write are not in the recovered map, so `src/node/volume_host.cc:104-106` deletes them when their nodes return.
The returning nodes' `state` files have a revision above the recovered map's base, and their copies have epochs that the map lacks; neither is used.

**Fix idea:** for a configuration of an earlier generation without an unchanged member, wait until *every* disk of the map has reported or is declared lost; seal and never delete an unlisted copy whose epoch is in the lost range.

**Same mistake (by reading):** commit logs; the volumes of a keyspace that was added in the lost revisions; the controller's prediction for `declare-lost`, which uses the same members.
