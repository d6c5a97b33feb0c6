# LD12: the runbook of `MAP_CONFLICT` fenced the site that the operator kept

Model-written. Found by a model-written tester of the fix for LD4. It was never released.

**Symptom.** Each site had recovered alone and declared the other lost, and the abandoned recovery had the higher generation. Since [LD9](bug-LD9-abandoned-recovery-outranks-later.md), that needs a wrong clock.
The runbook said to empty the abandoned site and run `controller recover`. The kept nodes then applied the abandoned map, which fenced the only data.

**Cause.** All controllers had joined the higher generation, so the recovery continued from the abandoned map. `MapFollower::is_fork` exempted every generation up to the followed one, which the recovery's promise had just raised.

**Fix.** Only an applied generation is exempt. The runbook renames every controller's data, so the recovery takes the map from the kept nodes. It empties nothing until those serve.

**Remains.** `controller recover` on a controller that holds the abandoned map still succeeds. The nodes refuse the result, and the runbook works afterwards.
The runbook needs one node of the kept site that has not restarted since the conflict began. Otherwise that site's map is only in `etcd.fenced-GENERATION`, and no procedure for that was tested.

**Tests.** `GenerationFollowerTest.PromiseDoesNotAdmitAConflictingGeneration`, and `regression.conflicting_recovery_fences_kept_site`, which follows the wrong steps and then the runbook.
Its first version passed without the fix, because it did not wait until the kept site's controllers had joined the abandoned generation.
