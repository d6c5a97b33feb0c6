# Concurrent large batch commits freeze nodes (A2, B9, B14)

Model-written. Found by a model that tested recorded histories. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/history/quadratic-lock-release.py`. No fix has been merged.

**Steps.** No fault. Eight batch clients each commit 9,999 adds under one tag, plus one `returnValue` add to a key that sorts last. Counters write another keyspace.

**Expected:** batches wait or are refused; counters are answered within 3 s. **Got:** the owner's event loop stops for 14 to 22 s, and nodes are evicted: 5 evictions in each 25 s run. 8 to 10 counter commits and 4 to 7 batches get no reply at all.

**Repeats:** 3 of 3. The control (the exclusive key sorts first) passes: no pause, no eviction, 369 batches, slowest counter 0.4 s.

**Cause.** `LockTable::release` calls `grant_waiters` for each of its keys (transaction/lock_table.cc:118). Each call runs `can_grant` (lines 169, 36) over every waiter's keys until the blocked one: 10^8 steps per waiter and release. Two gdb samples were both there. A waiter's refusal or timeout releases too, and costs the same.

**Same mistake:** `mark_ordered` (line 128). By reading, shared conditions behave like the adds.
