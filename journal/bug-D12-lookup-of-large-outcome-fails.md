# GetTransaction answers `invalid_argument` for a committed transaction

Model-written. Found by a model that tested transactions and scans. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/transactions/lookup_of_large_outcome_fails.py`. No fix has been merged.

**Promises:** A7, A5 (from GetTransaction, that code means that an add failed and nothing was applied).

**Steps:** commit 9,000 `returnValue` adds with 1,000-byte keys in `north`. Call GetTransaction with a mutated key whose volume also stores the outcome.

**Got:** `invalid_argument`: "keys: the records exceed the limit of 16777216 bytes per reply". Keys of other volumes give `OUTCOME_COMMITTED`.

**Expected:** `OUTCOME_COMMITTED` for every mutated key.

**Repeated:** 3 of 3. Control (8,000 adds): passes.

**Cause:** `get_transaction` reads the outcome from the id's volume and from the key's (`read_coordinator.cc:30-34`). If they are one volume, an outcome over 8 MiB is counted twice against the limit of a Get (`:117`), and that error is passed on (`:36`).

**Same mistake:** `large_outcome_blocks_restore`.
