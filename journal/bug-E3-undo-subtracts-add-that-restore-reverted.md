# `undo` subtracts an add that a restore has already reverted

Model-written. Found by a model that tested backup and restore. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/backup/undo_subtracts_add_that_restore_reverted.py`. No fix has been merged.

**Promises:** R16, R18; continuous-backup.md ("A restore counts as a later put"). No fault.

**Steps:** a balance is 0. Job `late-fee-1042` adds 50, and the customer pays (add -50). Restore that customer to before the job; `GetTransaction` now finds no `late-fee-1042`. `backup undo late-fee-`, as for the other customers.

**Got:** exit 0, "1 records reverted", balance **-50**. **Expected:** 0.

**Repeats:** 3 of 3. Control (payment of 40, so the restore writes the record): 0.

**Cause:** `src/backup/undo_plan.cc:52` learns of a restore only from its writes, and a restore does not write equal records (`src/client/backup_restore.cc:34-37`). The undo ignores the restores that the timeline and the map list.
