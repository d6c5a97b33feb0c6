# One batch renewal evicts four healthy hard disks as "slow" (B14, F5, F7)

Model-written. Found by a model that tested overload. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/overload/batch-conditions-evict-hard-disks.py`. No fix has been merged.

**Steps.** Modelled hard disks, 50 tx/s, no fault. One batch commit renews 2,000 uncached records of one `{tag}`, each with its version condition.

**Got.** The owner's disk is evicted as slow. The commit retries on each new owner, and evicts four disks in turn: `VOLUMES_ON_LAST_COPY`. One run with an 8 MiB cache reached `VOLUMES_UNAVAILABLE`. **Expected.** No eviction.

**Repeated** 2 of 2; with 1,000 conditions, 2 of 3 evicted a disk. The control (a batch Get of the same keys) passes.

**Cause.** Conditions are read at counter priority, all at once (`src/transaction/attempt_records.cc:42`), 8 at a time per disk (`src/storage/cell_store.cc:11`). The log's sync queues behind them: 72 ms. The reported latency includes that wait (`src/storage/disk_log.cc:143`), so it exceeds 8 times the site's median (`src/controller/disk_monitor.cc:12`). The detector cannot tell busy from slow.

**Same mistake.** Any 8 concurrent counter reads on one disk, or an import into one tag (by reading).
