# P14: the map outline was only in the state file

Model-written. Found by the model that fixed [added nodes](bug-D4-added-nodes.md).

**Symptom.** A volume moves to added nodes in the lost revisions. If the former nodes return with a missing or outdated `state` file, the volume serves older records.

**Cause.** That file is written in the background, and apart from the data whose successors it names.

**Fix.** Each disk also stores the outline, as the log metadata of volume 0. The node writes it before any volume applies the map, and it joins the next frame, so it precedes every entry of a new configuration.
It is read when the disk is attached, before its inventory is reported.

**Cost.** One compressed log record on every disk whenever any disk is registered or fenced, or a keyspace, token, restore or scrub verdict changes. The manifest holds the latest one.
A disk has no outline until this release has opened it.

**Tests.** `AddedNodesWithoutStateFilesTest`; `ForcedRecoveryTest.ReadsTheMapOutlineFromTheDisksOfNodesWithoutStateFiles`.
`LostKeyspaceTest` expected the loss of a keyspace with the state files, and now expects its records. `InventoryPlanner.ReportsVolumesThatNoOutlineDescribes` covers the event.
