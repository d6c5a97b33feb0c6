# The helper passes on a refusal that rests on half of another transaction

Model-written. Found by a model that tested the clients. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/applications/helper-raises-on-inconsistent-reads.py`. No fix has been merged.

**Promises:** G10, as the helper's user sees it. K4's commits stay correct. `data-modelling.md` says that a bare `Get` needs validation; `clients.md` does not say that the helper's function sees unvalidated reads. No fault is needed.

**Steps:** one client moves a license between a North and a South key atomically. Another runs the helper on both keys. Its function raises unless exactly one exists, in the way that `register_vehicle.py` raises `RegistrationError`.

**Expected:** no run ends with that error, because no committed state has none or two.

**Got:** 82 of 694 runs, and 32 of 719.

**Repeats:** 2 of 2, in Python. Control (the function returns no mutations, so the reads are validated): 0 of 476.

**Cause:** a `Get` of several keys is no snapshot, and `clients/python/twinstore/client.py:177` lets the function's error out without checking the versions. A conditions-only commit before raising, and a new round if that fails, would fix it.

**Elsewhere (by reading):** `clients/typescript/src/client.ts:156`; `src/client/transaction.cc:62`, where returning an error is the documented way to end a transaction.
