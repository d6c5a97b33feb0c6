# LD14: a second forced recovery reuses the epochs of a lost volume

Model-written. Found by the simulator's check of the map, in one of 2,000 seeds. The code is that of 0.3.0. No run lost a write, and it was not reproduced on real processes.

**Symptom.** A recovery lost a new keyspace, and regained it from a node's outline. A second recovery lost those revisions too, and regained the volume with the same epoch as the first. Two owners could then log different entries under one epoch and index.

**Cause.** The epoch was derived from the earliest recovery that still awaits an inventory, not from the current generation.

**Fix.** It is derived from the map's revision. The other new epochs, in `get_first_epoch()` and `make_recovered_row()`, already were.

**Test.** `OutlinePlanner.LostVolumeGetsAnEpochAboveThoseOfEveryEarlierRecovery`.
