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

## Open: B28

The model with rollbacks shows one more cause, in 101 of 10,000 seeds. Cluster D restores a backup of C that has a commit. C is rolled back to before that commit, and D restores a
later backup of C over the same keys. D keeps the outcome, and confirms a resend although the write is gone, because nothing tells it that C lost the commit. The model exempts exactly
these answers, in `is_discarded_elsewhere`. A fix to try: a restore marks as absent each stored outcome of its source that is younger than 24 hours and missing from the backup.
