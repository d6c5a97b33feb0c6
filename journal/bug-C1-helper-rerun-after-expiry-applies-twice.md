# A helper's rerun charges a fee twice, 22 hours after its commit

Model-written. Found by a model that tested the clients. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/applications/helper-rerun-after-expiry-applies-twice.py`. No fix has been merged.

**Promises:** K5, G11 (24 hours). This confirms a lead.

**Steps:** at hour 0, `ID.1` fails its condition and the application stops. At hour 23 a rerun commits `ID.2`. At hour 45, after 100 MB of other writes, a new client reruns `ID`. `clock_shim.c` advances the lab's clocks equally.

**Expected:** the commit of `ID.2`, which is still stored; the ledger holds 4500.

**Got:** `ID.1` commits too, and the ledger holds 9000. `GetTransaction` reports both rounds as committed.

**Repeats:** 2 of 2. Control (no failed round at hour 0): 4500. With hours 20 and 29 and no other writes it did not show; only a compaction drops an outcome.

**Cause:** a rerun starts at `ID.1` and relies on its stored failure, which expires by its own age (`src/storage/rocksdb_options.cc:37`). The 24 hours therefore count from the id's first round, not from its commit, and no document says so. It shares this design with `helper-rerun-applies-twice` (E2), but has another trigger.

**Places:** `clients/python/twinstore/client.py:173`; by reading, `clients/typescript/src/client.ts:147` and `src/client/transaction.cc:26`.
