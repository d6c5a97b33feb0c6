# IS6: one token's snapshots block other offices, and hold memory outside every limit

Model-written. Found by a model-written tester of 0.3.0.

**Symptom.** 96 open snapshots of one report token stopped every batch export of the keyspace. First pages of scans beside large writes took a node to 1.9 GiB.

**Cause.** A volume counted all snapshots in use against all callers. An owner snapshot copies the unapplied writes in its range, and only the number of snapshots was limited.

**Fix.** Reports' snapshots count only against reports. A pin carries a hash of its office, and no other office counts with more than one above the caller's own number, as in the counter windows. A volume has at most 512 in all.
An owner snapshot reserves its copies in the node's memory budget. Above a quarter of that, it evicts its volume's older idle snapshots that hold over 64 KiB, first pages first.

**Cost.** An evicted scan continues only if its earlier pages are unchanged. Each volume can exceed the quarter by its latest snapshot and those being read.
A copy that received a snapshot from another copy, or from 0.3.0, does not know its office. The copies of replicated snapshots are still bounded only by their number.

**Tests.** `SnapshotLimitTest.SnapshotsOfOneOfficeUseOnlyItsShare` and `ReportsThatAreBeingReadBlockNoBatchScan`.
