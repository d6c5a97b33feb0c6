# P22: a node deleted the latest copies before its outline was merged

Model-written. Found by a model that tested controller recovery.

**Symptom.** After `controller recover`, disks that the lost revisions had replaced returned intact and deleted their copies. A transaction was half applied.

**Cause.** A node deletes each copy that the map does not list, unless the disk's inventory is awaited. A merged fence had ended that wait ([P23](bug-P23-merged-fence-ends-wait.md)).
So does the inventory of the directory's earlier disk. The node's own outline would have renewed the wait, but the disk was attached before that merge.

**Fix.** That of P23, and a node deletes no copy while its outline is unmerged.

**Cost.** An unlisted copy stays until its volume's next change.

**Test.** `ForcedRecoveryTest.NodeKeepsUnlistedCopiesUntilItsOutlineIsMerged`. The finder's order of starts lost data only on real processes.
