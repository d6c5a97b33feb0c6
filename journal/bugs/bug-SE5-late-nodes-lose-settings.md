# SE5: an upgrade from before 0.3.0 drops the settings of nodes that start late

Model-written. Found by a model-written tester of upgrades. **Open.**

**Symptom.** South's nodes had `audit.read_log` and a longer lease in their own files, and started 15 s after North's. The cluster adopted `optional` and the default lease, so North logs no read. `SETTINGS_IGNORED` names the lease, and nothing names the read log.

**Cause.** `SettingsPlanner` adopts once half of the nodes have reported and no disk has changed for 10 s. A node that has a map with settings reports only the values that its file states, and `audit.read_log` is no stated value of the policy.

**Not tried.** `former_lease.includes_files` lasts until every node has reported, so the merge could continue that long. Nodes would have to report all their values meanwhile.

**Test.** `tests/known_issues/late_nodes_lose_settings.py`, with the programs of 160e5a6 in `TWINSTORE_PREVIOUS_BIN`.
