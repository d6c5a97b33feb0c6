# P15: one absent disk group could have continued with added disks

Model-written. Found by the model that fixed [added nodes](bug-D4-added-nodes.md), by reading.

**Symptom.** If all nodes but those of one disk group had kept running, `controller recover` served at once. That group could have committed writes together with nodes that only the lost revisions had.

**Cause.** `list_possible_members` counted only the disk groups of the recovered map.

**Fix.** Volumes also wait for a single group if it has a member whose evidence would have let a volume continue. An evicted group still causes no wait.

**Cost.** A node that fails together with the controllers must return or be declared lost.

**Tests.** `ForcedRecoveryTest.WaitsForASingleDiskGroupThatHasAMember`. `ServesIfOnlyOneDiskGroupIsMissing` required the unsafe result; its successor evicts the group first.
