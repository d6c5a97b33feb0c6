# An undo says already_reverted while the job's value is stored

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/known/undo_says_already_reverted.py`. No fix has been merged.

**Promises:** R17, R18.

**Steps:** Undo a job, put the job's value by hand, and undo again.

**Got:** `already_reverted`, exit 0.

**Expected:** `changed`, exit 2.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/backup/undo_plan.cc:52,75`: only a restore's id cancels an earlier undo.
