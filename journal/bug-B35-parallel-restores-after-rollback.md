Model-written.

# After a rollback, concurrent restores of the cluster's own backup refuse a resend

**Open.** Its expected failure is `tests/known_issues/known/parallel_restores_after_rollback.py`.

| | |
|---|---|
| Found by | A model that read the code, and then showed it on real processes. |
| Symptom | A cluster has lost a commit, and restores two prefixes of its own backup at once. A resend gets `failed_precondition`, although the restore that began first has brought its write back. |
| Cause | The restore that finds the outcome absent records its own `begin_version` as the latest time of the loss. Only a restore that began then or later counts as a repair. |
| Rejected | Recording the earliest unfinished restore's version: that restore may have written its records before an `accept-loss`, and a lost write would be confirmed. |
| Workaround | Restore that prefix again. |
