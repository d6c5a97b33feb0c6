# S25: the reads of expired requests stayed in a disk's queues

Model-written. A model that tested the core found it by reading. It was not reproduced on real processes.

**How it showed.** Under overload, a disk would work through the reads of requests that had timed out, while new ones expired behind them. Nothing bounded the queue of point reads.

**Cause.** The end of a request disabled only its callbacks.

**Fix.** Gets, conditions, outcome lookups and scans pass a `CancellationToken`. `CellBuffer` drops cancelled point reads, and a disk thread skips the scan of a destroyed snapshot.

**Tests.** The three cases of `ReadCancellationTest` fail without the fix.

**Cost.** One weak reference per read; not measured.

**Remains.** These reads still run: up to 16 per volume that the store already has, the load of an add's record, which concurrent adds share, and a page whose snapshot stays open for a retry.
