# D8: a resumed snapshot deleted old records

Model-written. A model that tested storage found it: `storage/salvage-after-resumed-snapshot-loses-old-records` and `storage/resumed-snapshot-is-fetched-twice`.

**Cause.** Chunks omit the cells that the log after the checkpoint writes. A target that had missed some of those entries finished the snapshot anyway, dropped its old base, and only then learned that the entries were trimmed.

**Fix.** The missing entries are fetched before any further chunk. If no source has them, a new snapshot starts beside the old base.

**Test.** `ResumedSnapshotDoesNotReplaceTheBaseWithoutTheEntriesAfterIt`.

**Cost.** None. The abandoned snapshot's cells are discarded, so a salvage finds the base's older values for them, within its stated period.
