Model-written.

# A batch of a replaced restore could still commit

| | |
|---|---|
| Found by | A model that read the restore's code. Shown in the simulator, not on real processes. |
| Symptom | A batch of an interrupted restore is delayed. A second restore of the keys begins, and finds the record equal. The batch then overwrites it. |
| Cause | Only the node that received the batch checked for a later restore, on arrival and against its own map. |
| Fix | Each owner checks too, while it holds the batch's locks. The later restore reads only after the owners know of it, and its scan waits for locked writes, so it sees every batch that passed. |
| Test | `RestoreTest.BatchInTransitDoesNotCommitAfterALaterRestoreHasBegun`. Without the fix the batch commits. |
| Cost | An owner decodes the list of restores for each batch of a restore. |
| Same mistake | [B33](bug-B33-dropped-restore-continues.md), after the map has summarized either restore. |
