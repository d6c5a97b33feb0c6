# A repeated undo subtracts twice after an application id that starts with `restore-`

Model-written. Found by a model that tested backup and restore. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/backup/undo_subtracts_twice_after_restore_id.py`. No fix has been merged.

**Promise:** R18 (a repeated undo reverts nothing twice). Plain use, no fault, no restore.

**Steps:** two ledgers hold 100. Job `renewal-0108-1` adds 1000 to both. `backup undo renewal-0108-`. A counter adds 25 to one ledger with id `restore-license-4711`. Run the same undo again.

**Got:** exit 0, "1 records reverted", ledger **-875**. **Expected:** 125.

**Repeats:** 3 of 3. Control (id `reinstate-license-4711`): 125.

**Cause:** `src/backup/undo_plan.cc:52` takes every id with `kRestoreIdPrefix` (`"restore-"`, `src/client/backup.h:15`) for a restore and clears `is_undone`, even for an add. No document reserves that prefix, and `request_validation.cc:50` accepts it.

**Same mistake (by reading):** `undo_plan.cc:42` trusts any application id of the form `undo:x:N:N:prefix`; `restore_guard.cc:13` builds run ids (`ID`, U+0000, number) that clients may also send.
