# Two concurrent undos subtract twice

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/known/concurrent_undos_subtract_twice.py`. No fix has been merged.

**Promises:** R18.

**Steps:** A job adds 1000 to 100. Start `undo renewal0-0108-` and `undo renewal0-` together. No fault.

**Got:** -900; both exit 0.

**Expected:** 100.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/backup/job_undo.cc:131,138`: a subtraction has no condition, and its id depends on the prefix and the batch.
