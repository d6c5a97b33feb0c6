# P23: a merged fence ended the wait for the replacement disk

Model-written. Found by a model that tested controller recovery. The fix of [P17](bug-P17-recover-forgets-fences-and-verdicts.md) introduced it.

**Symptom.** A node stops between `disk replace` and the registration of the empty disks, and returns first after `controller recover`. The volumes served older records without waiting for those disks.

**Cause.** The merge treated a fence as `declare-lost` for the directory. It concerns one UUID, and says nothing of later data.

**Fix.** A merged fence leaves `inventory_revision` as it is, and an added disk is awaited even if it is fenced. An empty mount point does not end the wait for a fenced disk either.

**Cost.** A fenced disk that had no replacement before the recovery must be declared lost again.

**Tests.** `ForcedRecoveryTest.MergedFenceDoesNotEndTheWaitForTheReplacement`; `OutlinePlanner.AwaitsAnAddedDiskThatIsFencedInTheOutline`.
