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
| Remains | Until then only `verify` finds the damage, and a restore fails instead of using the earlier base. |
