# P38: a second recovery discarded acknowledged commits

Model-written. Found by the model that fixed [P36](bug-P36-recover-drops-first-absent-version.md), and confirmed in the simulator but not on real processes.

**Symptom.** `controller recover` continues from a revision with one failure domain left, and runs again before a disk with a lost epoch reports. An acknowledged commit that only its commit log had was lost.

**Cause.** The recovery copied the configuration's `first_absent_version` into the new epoch, where it applied to the records of all lost epochs. An inventory with a lost epoch removed that configuration only in the current generation.

**Fix.** The new configuration has no `first_absent_version`. The history keeps it in its own epoch.

**Cost.** A sole member reports the version again before it serves snapshots.

**Test.** `SingleDomainRecoveryTest.SecondRecoveryKeepsARecordThatALostEpochCommitted`.
