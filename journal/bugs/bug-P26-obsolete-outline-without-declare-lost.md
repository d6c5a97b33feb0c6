# P26: an obsolete outline counted after a recovery without declare-lost

Model-written. A lead from the review of [P26](bug-P26-obsolete-outline-fences-current-copies.md), confirmed on the simulator's maps but not on real processes.

**Symptom.** A recovery does not wait for an evicted node. If that node returns during a second recovery, its outline of the first generation is merged, and can fence disks that have taken writes since.

**Cause.** Only a `declare-lost` showed that an earlier recovery had finished.

**Fix.** So does a volume's configuration from a generation between the outline and the earliest recovery that still awaits a disk. It has no cost.

**Test.** `ForcedRecoveryTest.IgnoresAnOutlineThatPrecedesARecoveryWithoutDeclareLost`.
