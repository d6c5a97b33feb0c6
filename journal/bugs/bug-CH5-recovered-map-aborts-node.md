# CH5: a running node aborted on a recovered map that lacked a split

Model-written. A model-written review predicted it (its D1), and a model-written tester showed it on 0.3.0, in 3 of 3 runs: a node that was paused during `controller recover` aborted in `RowTable::get`. The child's copy had to be active. No data was lost.

**Cause.** Rows never leave the map, except as tombstones, so copies, scans, feeds, scrubs and commits keep ids across events. A forced recovery can drop volumes, disks and nodes.

**Fix.** A node does not apply a complete map that lacks one of its rows. It replaces its process instead, with `execv`, and so takes the path of a node that starts after the recovery: it offers its outline, and the map regains the rows.

| Rejected | Why |
|---|---|
| Close the dropped copies | Every request in progress makes the same lookups. |
| Tombstones for the dropped rows | The key shares and keyspaces of such volumes vanish too, and an id can be issued again. |
| Exit, and let systemd start the node | The manual tells operators to leave nodes running, also without a supervisor. |

**Tests.** `InterruptedSplitTest.RunningNodeSurvivesARecoveredMapWithoutTheSplit`, and `tests/regression/recovered_map_aborts_node.py`.

**Cost.** The node's connections break once, during a forced recovery.
