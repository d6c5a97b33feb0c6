# A wider undo writes an already undone add back

Model-written. Found by a model that tested backup and restore. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/backup/wider_undo_reapplies_undone_add.py`. No fix has been merged.

**Promises:** R16, R18. Plain use, no fault.

**Steps:** a ledger holds 100. `nightly-fees-1` adds 1,000,000; `nightly-interest-1` adds 7. `backup undo nightly-fees-` gives 107. `nightly-settle-1` puts 0. `backup undo nightly-`.

**Got:** exit 0, "1 records reverted", ledger **1,000,100**: the undone add is back. **Expected:** 100.

**Repeats:** 3 of 3. Control (without the first undo): 100.

**Cause:** `src/backup/undo_plan.cc:68-69` takes `before` of the first step that is not undone as the original value. That value was recorded (line 57) while the earlier add was still in effect, and is not corrected when line 46 marks the add undone. Line 86 puts it.

**Same mistake (by reading):** line 77 uses the same stale `original`, so a record that the job's adds created stays as 0 instead of being deleted; line 82 compares with it to report `already_reverted`.
