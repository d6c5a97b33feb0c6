# A restore by prefix lets a used id take effect a second time

Model-written. Found by a model that tested backup and restore. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/backup/restore_frees_id_of_intact_transaction.py`. No fix has been merged.

**Promises:** G11 ("whatever the keys"), G12. No fault; needs a client that reuses an id.

**Steps:** `backup create`. `payment-1` adds 50 to `north/{c1}/balance`. Restore only `north/{c2}/`, which changes nothing. Send `payment-1` with an add to `north/{c2}/balance`.

**Got:** committed; both balances are 50. **Expected:** `already_exists`.

**Repeats:** 3 of 3. Control (no restore): `already_exists`.

**Cause:** `src/node/restore_guard.cc:61-68,83` judges the earlier transaction by the keys of the new, different request. They lie in the restored range, so it counts as reverted, although its own write is intact.
