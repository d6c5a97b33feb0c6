# Rollback reported ready

Model-written. Found by a model that tested failover. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/failover/rollback_reported_ready.py`. No fix has been merged.

**F20, M4, M8.** After a rollback of the controllers, status is `HEALTH_OK` and failover is impossible.

Steps: snapshot the five controllers; change the map; kill, roll back and start them; wait 45 s; kill South.

Got: `HEALTH_OK` and `isFailoverReady`, without `MAP_CONFLICT`, for all 45 s on an idle cluster, and for the 20 s observed under load. After South's loss no put commits in 31 s. In the loaded run, `MAP_CONFLICT` appeared only after that loss.
Expected: `MAP_CONFLICT`, and `isFailoverReady` false.

Repeats: 3 of 3. Control (restart without rollback): the put commits.

Cause: controllers fetch the later map from the nodes (`controller.cc:112`). `MapWriter::load` reads only revisions above its own, and takes an empty answer as confirmation (`map_writer.cc:46-78`); it never compares etcd's head. A conflict needs five refused commits (`map_writer.h`, `has_conflict`), and an idle cluster attempts none.

Same mistake, by reading: `add_failover_readiness` (`site_readiness.cc:59`) ignores `has_map_conflict` even once it is set.
