# A node that was paused during a restore acknowledges resends of reverted transactions

Model-written. Found by a model that tested backup and restore. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/backup/stale_node_confirms_reverted_resend.py`. No fix has been merged.

**Promises:** R8, B1. One ordinary fault.

**Steps:** 12 ledgers hold 100; `backup create`; add 7 to each. Pause `north-01`. `backup restore --existing replace` exits 0. Then resend the 12 adds on open connections to `north-01`, and resume it.

**Got:** 12 times `OUTCOME_COMMITTED`, and every ledger stays **100**. **Expected:** 107, or a refusal.

**Repeats:** 3 of 3 (36 of 36 resends). Control (resumed 3 s before the resends): 107.

**Cause:** `src/node/restore_guard.cc:41` decides from the node's own map, before the commit, that there is no restore, and returns the stored outcome unjudged. Nothing makes that map current: a vote requires only the volume's configuration revision (`attempt.cc:178`), and `src/client/restore_session.cc:90` waits only for nodes that are UP.

**Same mistake (by reading):** `GetTransaction` (`restore_guard.cc:102`); the later judgement (lines 85, 113) can also use an old map; a node that was cut off or restarted instead of paused.
