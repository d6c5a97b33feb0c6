# P24: `declare-lost` missed a disk that the lost revisions had replaced

Model-written. Found by a model that tested controller recovery.

**Symptom.** Such a disk is declared lost after `controller recover`. A returning node's outline made the volumes wait for it again, and its data was registered.

**Cause.** The declaration fenced only the UUIDs of the recovered map.

**Fix.** For a disk whose inventory is awaited, it also adds a wildcard to `fenced_uuids`. The merge then fences an outline's UUIDs instead of adopting them.
No outline may name them, so the node also refuses a disk with volumes, an unknown UUID and a stored outline from before that recovery.

**Cost.** One entry in the disk's row.

**Tests.** `ForcedRecoveryTest.DeclareLostCoversAReplacementThatAnOutlineNamesLater` and `DeclareLostCoversAReplacementThatNoOutlineNames`.
