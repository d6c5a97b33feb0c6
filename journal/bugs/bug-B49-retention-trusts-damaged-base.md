Model-written.

# Retention deleted the last intact base

| | |
|---|---|
| Found by | A model that tested the operator's tools. |
| Symptom | With a truncated chunk in the newest base, the earlier base expired, and no moment was restorable. |
| Cause | Retention compared only the chunks' names. |
| Fix | It authenticates a base's chunks before that base replaces another. A damaged chunk is renamed, and so counts as lost. |
| Test | `test_base_with_a_damaged_chunk_replaces_no_earlier_one`. |
| Cost | Each base is read once more, which delays the deletion of its predecessor. A restart repeats that read. |

## A restore failed on the damaged chunk

| | |
|---|---|
| Found by | A model that read the code. Shown on real processes. |
| Cause | A restore selected its base once, by the chunks' names. |
| Fix | After a failed read, it loads the changes since an earlier base, and continues after the last key that it has read. |
| Tests | `RepositoryTest.RestoreContinuesFromAnEarlierBaseAfterADamagedChunk`, `test_restore_uses_an_earlier_base_after_a_damaged_chunk`. |
| Cost | Such a restore sorts the changes again, and does not report the damage; `verify` does. |
