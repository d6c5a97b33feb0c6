Model-written.

# A restore made the cluster forget failed attempts (K7)

| | |
|---|---|
| Found by | The simulator's model, which then got an exemption. The manual documented the limit. |
| Symptom | After a restore had reverted a commit, a delayed request of an attempt that was reported as failed could commit. |
| Cause | A name has one cell. A commit replaced the failures in it, and a reverted commit allowed every attempt. A commit that a restore brought back replaced a failure too. |
| Fix | A commit keeps its `attempt`, and allows none below it once it is reverted. A restore raises that number above any attempt that the cell had ended. |
| Rejected | Storing exactly which attempts had failed. Only the owner sees the former cell, and the coordinator builds the new one, so every vote would need another field. |
| Cost | 3 bytes in the outcome of a helper's commit. Helpers start at attempt 1, so after a restore has reverted one, a plain request with its id first gets `OUTCOME_CONDITION_FAILED` with a `nextAttempt`. |
| Limits | Outcomes that 0.3.0 stored have no attempt. While a node of 0.3.0 coordinates such a late request, it refuses it without a `nextAttempt`. |
| Tests | `RestoredOutcomeTest.FailedAttemptNeverCommitsAfterARestore`. The model's exemption now covers only lookups, which find nothing of a reverted commit. The narrower model also passed 300 seeds without the fix, so the seeds alone do not show it. |
