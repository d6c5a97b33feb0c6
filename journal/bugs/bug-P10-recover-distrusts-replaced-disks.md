# P10: recover distrusted replaced disks

Model-written. Found by a model that tested controller recovery.

**Symptom.** While South is down, North's disks are replaced and rebuilt in turn. After `controller recover`, North returns with every write, but nothing serves.

**Cause.** The merge of a map outline skipped each disk that the map had. The new UUID then looked like an empty mount point, so every volume waited for the replaced data.

**Fix.** The merge adopts a disk's latest lost registration: UUID, incarnation, write checkpoint and periods. The open disk is compared with that again, so the order of the starts does not matter.
If a volume was still waiting for a disk's earlier data, the outline names that data instead (`rewind_disk`). Otherwise an empty mount point that the lost controllers had registered would end the wait.

**Cost.** One field in each disk's row. A disk that was reopened in the lost revisions reports its inventory a few seconds later.

**Tests.** `ForcedRecoveryTest.ContinuesOnDisksThatTheLostRevisionsReplaced` and `WaitsForDisksThatTheLostRevisionsWereWaitingFor`; `OutlinePlanner.AwaitsAMemberThatWasRolledBackInTheLostRevisions`.
