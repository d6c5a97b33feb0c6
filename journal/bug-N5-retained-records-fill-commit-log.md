# Retained records fill a commit log for the whole outage (new with the fix of D7)

Model-written. Found by a model that tested the core.

**Open.** Its expected failure is `tests/known_issues/transactions/retained_records_fill_commit_log.py`. No fix has been tried.

**Severity:** outage.

If the link drops twice while offices upload photos, the idle node refuses every photo and every batch commit with "commit log 100001 is full" until the other site is back and has caught up.

**Promise:** B8, B11 (counter transactions resume in 30 s; offices keep working).

**Steps.** 56 counters upload a 1 MB photo through north-01 as the link is cut. It heals, and is cut again during the next uploads, before the volumes have caught up. All load stops. One counter retries a 1 MB photo for 32 s.

**Got:** `resource_exhausted: commit log 100001 is full` for all 32 s; also for a 5-byte batch commit. Each refusal comes only at the deadline (2.7 to 2.9 s). Status has no finding that names the cause. north-02's log is empty, and is not used.
**Expected:** the commit succeeds.

**Repeats:** 2 of 2 (after 4 and after 2 cuts). **Control** (volumes catch up between the cuts): passes.

**Cause.** `commit_log.cc:116-126` (`retain_record`) now keeps every record, and `commit_log_space.h:24-27` (`has_room`) charges all but 12 MiB of them to new transactions. One cut can retain the whole 48 MiB budget (36 MiB charged: above the batch budget of 24 MiB, so by this arithmetic one cut already stops all batch commits), and a second cut the rest. Small counter commits live on whatever remainder is left.
- `retain_record` tests the *voted* durability (`record.outcome().response().durability()`), not the acknowledged one (`delivery.durability`). Nearly all the retained records here were acknowledged as `TWO_DISK_GROUPS` (see the script's output), so L10 does not need them. Records that were really acknowledged in two sites are bounded by what crossed the link. (An inheriting owner's `DurabilityTracker` may understate, so it cannot simply use `delivery.durability`.)
- `CommitRouter::choose_log` (`commit_router.cc:18`) keeps a full local log although others have room.
