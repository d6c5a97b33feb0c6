# SE5: an upgrade from before 0.3.0 drops the settings of nodes that start late

Model-written. Found by a model-written tester of upgrades.

**Symptom.** South's nodes had `audit.read_log` and a longer lease in their own files, and started 15 s after North's. The cluster adopted `optional` and the default lease, so North logs no read. `SETTINGS_IGNORED` names the lease, and nothing names the read log.

**Cause.** `SettingsPlanner` adopts once half of the nodes have reported and no disk has changed for 10 s. A node that has a map with settings reports only the values that its file states, and `audit.read_log` is no stated value of the policy.

**Fix.** The adoption stays open while `former_lease.includes_files` is set, which is until a minute after every node has the settings. Meanwhile a node also reports each value of its file that is safer than the map's, and the controller adopts it with another `SETTINGS_ADOPTED`.
An operator's change closes the adoption, so that a late node cannot undo it.

**Rejected.** Waiting for every node before the first adoption: one dead node would block `settings set`. Telling an operator's change by `former_lease.end_revision`: a shorter lease moves that too, so the adoption's event is used.

**Limit.** The adoption also closes once the map has dropped that event for later ones. Until a late node starts, the others run without its values.

**Tests.** `LateAdoptionTest`, and `test_map_adopts_the_safer_values_of_nodes_that_start_late`, which starts real processes on an archive. It replaces the expected failure, which needed an earlier release's programs.
