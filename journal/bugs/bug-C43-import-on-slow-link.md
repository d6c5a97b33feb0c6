# `import` stored no row over a slow uplink

Model-written. Found by a model that tested the clients.

**How it showed.** Every import of 18 MB over 2 Mb/s timed out.

**Cause.** Up to 64 batches shared the link, so all exceeded the timeout together. `backup restore` wrote its records and outcomes in the same way.

**Fix.** A `TransferWindow` limits the bytes in flight to what the link delivers in an eighth of the timeout. It starts at 512 KiB and at most doubles per round trip. Reads and writes have separate windows, because the unchanged rows of a rerun say nothing about the uplink.

**Rejected.** Retrying a batch after a timeout: its first attempt may have committed, and a restore needs the version of every batch.

**Tests.** `ImportSucceedsOnAnUplinkThatCannotCarryAllBatchesWithinTheTimeout`, which also covers the records of a restore, and `RestoreSucceedsOnAnUplinkThatCannotCarryAllBatchesWithinTheTimeout` for its outcomes.

**Cost.** About six round trips until an import has its full concurrency.
