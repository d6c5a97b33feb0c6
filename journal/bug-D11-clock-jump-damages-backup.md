# A 3 s clock jump damages the continuous backup

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/known/clock_jump_damages_backup.py`. No fix has been merged.

**Promises:** R13, R14.

**Steps:** With `backup follow` running (a base every 9 s, retention 35 days), move one node's wall clock 40 days ahead for 3 s. Then write a record.

**Got:** Versions stay 40 days ahead. A moment from 30 s earlier "cannot be restored". `restore --at TIME` exits 0, and replaces a write made before TIME with the older value; a jump of one hour (`--hour`) does that too.

**Expected:** Both moments restore exactly.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/transaction/hybrid_clock.h:17-18` has no bound, and heartbeats spread it (`src/node/node.cc:160`). `src/backup/backup_follower.cc:212` and `--at` take versions for times.
