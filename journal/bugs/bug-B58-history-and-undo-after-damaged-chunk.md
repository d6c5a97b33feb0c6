# B58: one damaged chunk failed `backup undo` and `backup history --after`

Model-written. Suspected by a model that read the backup fixes, and shown on real processes.

**Symptom.** Both exited with 1, although an earlier base and the segments since were intact. No option made an undo use that base.

**Cause.** Only a restore continued from an earlier base.

**Fix.** All three call `load_earlier_base`. An undo plans its remaining keys in a new pass.

**Test.** `test_history_and_undo_use_an_earlier_base_after_a_damaged_chunk`.

**Cost.** After such damage, they read the segments since the earlier base, and `history` starts there.
