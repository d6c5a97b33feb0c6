# B61: one lost object changed which transactions an undo reverted

Model-written. Found by a model that tested the fixes of B55 to B58.

**Symptom.** `backup undo` exited with 0 in both cases.

1. The base that `--after` selects lacked a chunk or its first segment. The undo also reverted the job's transactions before that base.
2. The oldest base lacked its first segment. The undo omitted the job's transactions up to the next base.

**Cause.** The job's scope started at the base that was best for reading records. Only the gaps between two timelines were checked, and not one before the first.

**Fix.** The scope starts at the catalog's newest base up to `--after`, whether or not it is usable. A gap after the oldest complete base is checked like any other, so it refuses a job that may have committed in it.

**Tests.** `regression.lost_object_changes_undo_scope.*`.

**Cost.** Until it expires, such a gap of over 24 hours makes every undo need `--after`.
