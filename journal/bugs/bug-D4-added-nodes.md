# `controller recover` dropped the nodes, keyspaces, token changes and restores of the lost revisions

Model-written. The added nodes were found by the model that fixed [rebuilt copies](bug-D4-recover-drops-rebuilt-copies.md), the rest by a model that tested copies and recovery.

**Steps:** South is down while an operator changes the cluster. North and the witness lose power, `controller recover` runs in South, and North returns intact.

| Lost change | Result |
|---|---|
| `node add` | A volume that had moved to the new nodes served older records. |
| `keyspace add` | The keyspace was gone. The next one reused its volume ids, and received its last commits from the commit logs. |
| `token revoke` | The token worked again. |
| `backup restore` | A resend of a reverted transaction was acknowledged and not applied. |

**Cause:** only the controllers stored these changes. Nodes persisted just a revision and a hash.

**Fix:** a node's state file also holds a *map outline*: nodes, disks, settings, volume ids, and the event of the latest administrative action.
A node whose outline is ahead of the recovered map sends it to the controllers, and withholds its inventories until the map has it. So the order of the starts does not matter:
a volume reached an added disk from a node that knew that disk, and every volume waits for that node. Added disks then await their inventory like the others,
and added volumes and commit logs are rebuilt from the inventories. No id is assigned during the wait.

**Rejected:** persisting the whole map on each node, which would serialize every volume's configuration in each failover.

**Tests:** `AddedNodesTest` and `LostSettingsTest` in `tests/api/test_controller_recovery.py`; `OutlinePlanner.*`. `LostKeyspaceTest` now deletes North's state files, since the keyspace is otherwise recovered.

**Cost:** the state file, written in the background at each revision, grows from one line to the size of the outline. `keyspace add`, `node add` and `disk add` are refused while a disk is awaited.

**Remainders:** [P14](bug-P14-outline-only-in-state-file.md), [P15](bug-P15-single-group-continues-with-added-disks.md) and [P17](bug-P17-recover-forgets-fences-and-verdicts.md) are fixed.
The lost periods that `accept-loss` stated in lost revisions are not in the outline.
