# `undo` brings back a record that a counter deleted while it ran

Model-written. Found by a model that tested backup and restore. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/backup/undo_resurrects_deleted_record.py`. No fix has been merged.

**Promises:** R17 (later writes are left alone and listed), R16 ("while counters work"). No fault.

**Steps:** job `cleanup-` deletes `state/hold/1042` and writes 40,000 other records. Start `backup undo cleanup-`. After its first batch, a counter puts the hold and deletes it again. The script stops the undo meanwhile, only to fix the order.

**Got:** exit 0, nothing listed, and the hold is **back** with its old value. **Expected:** absent and `changed`, exit 2.

**Repeats:** 3 of 3. Control (the same transactions before the undo): `changed`, exit 2.

**Cause:** `src/backup/undo_plan.cc:84` conditions the put on version 0, which any later delete also satisfies. `check_subtractions` (`job_undo.cc:170`) checks only adds against the live feed. The window is the whole undo.

**Nearby (by reading):** a ledger that the job's add created is deleted conditionally (`undo_plan.cc:77`), so a counter's add during the undo makes it `changed` instead of subtracted.
