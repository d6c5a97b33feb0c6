# `undo` reverts half of a job that spans a feed expiry, and exits 0

Model-written. Found by a model that tested backup and restore. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/backup/undo_ignores_earlier_period.py`. No fix has been merged.

**Promises:** R16 (the job lies after the oldest restorable moment), R18.

**Steps:** a ledger holds 100. `renewal-1` adds 1000 and is saved. Stop `follow` until its position expires; start it again. `renewal-2` adds 2000. `list` shows two periods, and `history` both adds. `backup undo renewal-`.

**Got:** exit 0, "1 records reverted", ledger **1100**, no warning. **Expected:** 100, or an exit code that says the undo is incomplete.

**Repeats:** 3 of 3. Control (`follow` keeps running): 100.

**Cause:** `src/backup/job_undo.cc:25` reads only `timelines->back()`.

**Same mistake (by reading):** a record that the job put in both periods gets the job's first value as its "earlier" one; a job wholly in an earlier period is reported as not found.
