# D1: a restart after 128 epochs stopped quiet volumes for good

Model-written. Models that tested storage and backup found it: `storage/pruned-lineage-loses-volume-at-restart` (also `--link-cuts`) and `backup/feed_expires_after_128_epochs`.

**Cause.** The owner pruned the lineage to 128 committed rows, and every copy stored the result. A quiet disk does not flush, so its durable base and log entries lay before the
first row. After a restart they belonged to no history. The feed refused retained entries for the same reason.

**Fix.** A copy that adopts a lineage keeps its own earlier rows back to its oldest retained entry, which covers its durable base. The owner no longer prunes while a stale copy exists.
A flush before pruning was rejected: it does nothing for the feed.

For disks that 0.2.0 left in this state, recovery reconstructs the rows from the log runs of the copies that were in sync at the pruning. Where an abandoned epoch shares an index,
it takes the epoch that all of them hold, or the latest if its owner served. Otherwise it stops, and does not guess.

**Tests.** `QuietVolumeTest`, `LineageReconstructionTest`, and a quiet phase in 3% of the simulator's seeds. Without the fix `QuietVolumeTest` reads nothing after the restart, fetches a snapshot, and gets an expired token.
The reproductions and their controls pass.

**Cost.** A lineage grows by about 6 bytes for each epoch that the log retains, and is sent and logged once per epoch. No format changes.
