# Recover merges histories

Model-written. Found by a model that tested the operator's tools. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/operations/recover-merges-histories.py`. No fix has been merged.

**B4, B5, B7, F24.** After `controller recover`, the returning site keeps its own history and counts as in sync.

Steps: South loses power; North commits alone. North and the witness lose power; South returns. Run `controller recover` (lost side powered off, as required). South acknowledges 120 writes. After 1,100 map revisions (about 90 minutes of writes), return the lost side one at a time.

Got: `HEALTH_OK`. With North owning, 29 to 45 of those 120 writes are missing and North's 60 keys exist. With South owning: 120 and 0.
Expected: one history, with all 120.

Repeated: 2 of 2 with this script; 1 of 2 with one writer. Control passes (1 of 1).

Cause: the recovered map reuses revisions and epochs (`supervisor_recovery.cc:57-73`). Beyond 1,024 ancestors `find_revision_hash` returns nothing (`cluster_map.cc:202`), and `map_follower.cc:90` then accepts the fork. Replicas compare only epoch and index (`replica.cc:58`), so North's epoch 2 passes for South's.

If North returns early with a higher revision (seen once): `MAP_CONFLICT`, and its runbook leaves every controller `recovering` or `fenced`.
