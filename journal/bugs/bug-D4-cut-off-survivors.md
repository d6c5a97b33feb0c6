# Survivors that had been cut off served outdated records after a forced recovery

Model-written. Found by the model that fixed [the case of restarted survivors](bug-D4-outdated-survivors.md).

**Steps:** cut South from North and the witness, and leave its nodes running. Put `revoked` in North. Stop North and the witness, and run `controller recover`. South returned the earlier value.

**Cause:** a member that had never been reopened counted as current, although the lost controllers may have evicted it.

**Detection is impossible:** South receives the same messages whether the others lost power at the cut or served for a day after it.

**Fix:** volumes serve only if the nodes that have not been running since the recovered map hold at most one disk group, in which nothing commits. Otherwise they wait for the
[inventories](bug-D4-recover-drops-rebuilt-copies.md) of those nodes' disks, or for `disk declare-lost`.

**Tests:** `CutOffSurvivorTest` in `tests/api/test_controller_recovery.py`, and the even seeds of `ForcedRecoveryTest`.

**Cost:** after the loss of a site and the witness, service needs `disk declare-lost SITE` besides `controller recover`, even if no write is missing. That site must then be emptied and rebuilt.
The audit's `lost-majority` and `LostMajorityTest` in `follow_runbooks.py` gained those steps.
