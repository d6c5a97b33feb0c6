# P16: the inventory of a disk with a new UUID was discarded

Model-written. Found by a model that tested controller recovery.

**Symptom.** After `controller recover`, the evidence said "no full copy" of current copies on replaced or repaired disks. `declare-lost` did not end the wait, and `accept-loss` chose an outdated copy to assemble the volume on.

**Cause.** A volume's row describes the data that its disks had at the revision of its configuration. The inventory was recorded under a configuration from before the disk's reset.

**Fix.** Such an inventory starts a new configuration, as for [P11](bug-P11-recover-ignores-current-copies.md). The volume recovers without `accept-loss`.

**Cost.** That of P11.

**Test.** `ForcedRecoveryTest.CopiesOnRepairedDisksCountAsCurrent`.
