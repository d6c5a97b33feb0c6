Model-written.

# `undo --after` was refused at the end of a gap

| | |
|---|---|
| Found by | A model that tested the operator's tools. |
| Symptom | The option that the refusal prescribes failed if the job ran while the new base was copied. |
| Cause | The base's first segments hold changes from before its version, and the job's scope included them. |
| Fix | With `--after` at the gap's end, the scope starts at the base's version. |
| Tests | `test_undo_after_a_gap_reverts_the_later_part_of_a_job` fails without the fix. |
| Cost | None. |
