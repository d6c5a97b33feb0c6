# An interrupted undo damages a counter's put, and the rerun exits 0 without listing it

Model-written. Found by a model that tested backup and restore. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/backup/interrupted_undo_hides_damaged_put.py`. No fix has been merged.

**Promises:** R17, R18. One ordinary fault: SIGTERM to the undo.

**Steps:** a job adds 1000 to a ledger and writes 40,000 other records. Start the undo. A counter puts 5 before the undo reaches the ledger. Interrupt the undo after it has passed the ledger, and run it again.

**Got:** the ledger is **-995**; neither run lists it, and the rerun exits 0. **Expected:** `needs_check`, exit 2.

**Repeats:** 3 of 3. Control (not interrupted): the ledger is listed.

**Cause:** `needs_check` is computed only at the very end (`src/backup/job_undo.cc:34,170`), from the in-memory `subtraction_versions_`. The rerun sees add, put, undo in the history, marks the add undone (`undo_plan.cc:42-49`) and answers `already_reverted` (line 75), ignoring the put in between. By reading, any exit 3 has the same effect.
