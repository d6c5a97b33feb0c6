# CH9: two partial copies stop the controller after a forced recovery

Model-written. Found by the simulator, in one of 2,000 seeds. The code is that of 0.3.0. It was not reproduced on real processes.

**Symptom.** After `controller recover`, two damaged disks each held a partial copy of one volume from a lost epoch. The controller then committed 60 revisions a second without end, and answered no administrative call.
That included `disk declare-lost`, which the volumes were waiting for.

**Cause.** The inventory of a disk whose earlier data may return is recorded again in every revision. A configuration without a full copy of the lost epoch counts as outdated, and is replaced by one with the reporting disk.
Each disk thus replaced the other's configuration.

**Fix.** A partial copy replaces members only when its inventory is final, which happens once. Recording no awaited inventory at all was rejected: `declare-lost` needs the full copies for its evidence.

**Test.** `ForcedRecoveryTest.PartialCopiesOnRepairedDisksLeaveTheMapUnchanged`.
