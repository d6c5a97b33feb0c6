# D8: a salvage ignored a commit log's unfinished snapshot

Model-written. A model found it by reading the salvage. It has no reproduction on real processes.

**Cause.** A commit log's snapshot is all state, and the salvage read only cells.

**Fix.** The salvage reads each unfinished snapshot's state before its cells, and a commit log merges the records in it.

**Test.** `SalvageAppliesRecordsThatOnlyAnUnfinishedSnapshotOfACommitLogHolds`.

**Cost.** The peer message of a salvage's reads changed, so all nodes must run one release during a salvage.
