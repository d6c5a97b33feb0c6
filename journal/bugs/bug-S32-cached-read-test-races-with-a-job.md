# S32: `TryReadAnswersOnlyFromMemory` failed intermittently

Model-written. Found by a model that ran the storage tests in 8 processes on one CPU. The test was wrong, not the product.

**How it showed.** `try_read` of an absent cell returned false in 16 of 400 runs.

**Cause, from reading.** That lookup enters RocksDB. `MutexMonitor` refuses it while a background job may hold RocksDB's mutex, and jobs run directly after an open.

**Fix.** The test repeats the lookup, each time on a hung disk, and lets jobs finish in between. No blocking read occurs between the attempts, so a lookup that needs I/O still fails the test. None of 800 runs failed.
