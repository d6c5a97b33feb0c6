Model-written.

# A restore imported restores that a rollback had discarded

| | |
|---|---|
| Found by | A model that tested the operator's tools. |
| Symptom | After a rollback to a copy, and a restore of other keys from a backup of the discarded history, `GetTransaction` denied a payment that was in effect, and its resend applied twice. |
| Cause | A cluster was taken to have one history, so the restores that a backup listed were merged with the cluster's own. A third cluster merged both histories too. |
| Fix | Each restore links to the previous one in its cluster, and to the latest that its source listed. A write is traced only along these links. A backup never adds to or finishes the cluster's own restores, and `undo` and retention do not see discarded ones. |
| Rejected | Dropping the discarded restores: the backup's records still derive from them. |
| Same mistake | A lost outcome that returned through another cluster's backup was not marked as absent. It now is. |
| Tests | `DiscardedRestoreAffectsOnlyTheBackupsThatListIt`, `AnswersMatchTheAncestryAfterRollbacks`. |
| Cost | Up to 20 bytes for each restore in the map. An outcome that expired here and returns through another cluster may get `failed_precondition`. |

The model with rollbacks showed one more cause: [B28](bug-B28-discarded-commit-confirmed.md).
