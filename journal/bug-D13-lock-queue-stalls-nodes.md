# A queue on one hot record blocks event loops, and nodes are evicted

Model-written. Found by a model that tested transactions and scans. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/transactions/lock_queue_stalls_nodes.py`. No fix has been merged.

**Promises:** A2, B14, G17.

**Steps:** no fault. 3,800 counters each send one small Commit within 2 s: a condition on `north/{plates}/rules`, and a `returnValue` add to `north/{plates}/sequence`.

**Got:** the owner's event loop spins and it is evicted; then its successors (6 s and 15 s of CPU measured). About 1,250 requests get no reply. Commits to `south` fail or go unanswered.

**Expected, as in the control** (rules under another tag): only 200 and 429, and no eviction.

**Repeated:** 5 of 5. Control: passes twice.

**Cause** (stack sample): every `release()`, also a waiter's, runs `grant_waiters` (`lock_table.cc:118`). That calls `can_grant` for each waiter (`:169`), which scans all earlier compatible waiters of the first key (`:38`). One tick times out N waiters (`attempt.cc:148-153`): O(N³).

**Variants, each run once:**
- A ledger add and a sequence under one tag, for 20 s: at 500 tx/s, 3 evictions; at 1,000, replies after up to 44 s.
- Sixteen concurrent Commits, with 9,999 conditions and that sequence in one tag: evictions for about 20 s. The cost is quadratic in keys too.
