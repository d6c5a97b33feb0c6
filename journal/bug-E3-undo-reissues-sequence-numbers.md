# `undo` rewinds a sequence, so counters receive numbers twice

Model-written. Found by a model that tested backup and restore. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/backup/undo_reissues_sequence_numbers.py`. No fix has been merged.

**Promise:** G15 (`returnValue` adds never return one number twice). Plain use, no fault. R16's wording allows the subtraction, so the two rows conflict here.

**Steps:** a sequence as in data-modelling.md (`add` with `returnValue`). A job takes 1, 2, 3. A counter takes 4, 5, 6. `backup undo` of the job. Another counter takes three numbers.

**Got:** undo exits 0, "1 records reverted"; the second counter receives **4, 5, 6** again. **Expected:** distinct numbers, for example by listing the sequence as `changed`.

**Repeats:** 3 of 3. Control (no undo): 7, 8, 9.

**Cause:** `src/backup/undo_plan.cc:56,70,77` treats every change with a `delta` as commuting, but an add that returned its sum does not (`attempt_records.cc`, `add_locks`). The feed does not distinguish the two kinds (`src/node/change_server.cc:34`).
