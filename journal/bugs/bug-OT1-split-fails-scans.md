# OT1 and K30: a split failed first pages, and aborted small scans

Model-written. Found by model-written testers of 0.3.0. The bulk loads of OT1 were fixed earlier.

**Symptom.** During `keyspace split`, a few of some thousand one-page scans and lookups by key got `unavailable`. A counter's scan with small pages got `aborted` if its earlier records had changed (K30); the promise had been deleted instead.

| Cause | Fix |
|---|---|
| An owner snapshot ended with the owner's tenure, which a split or a move ends. | It [stays with its copy](../decisions/lasting-owner-snapshots.md). |
| A request replaced a lost snapshot once. | It does so again whenever the map has changed. A reply that reports a loss makes the node apply the owner's map first. |
| A first page started again if any volume had been split by the time it was read, so a page slower than the interval between splits never finished. | The volumes are compared when the snapshot is open. A later split leaves it complete. |
| A paused volume was asked again after 0.3 s, and then every second. | After 40 ms, once all nodes have answered. |
| With forks over a second long, some volume was always paused, so no snapshot of the keyspace could open. | The second between splits counts from when the previous volumes serve. |

**Cost.** Splits are slower by their pauses: the script's keyspace reached 100 of 128 volumes in 120 s on a saturated machine. A first page may still get a busy reply if one fork takes most of its timeout.

**Tests.** `VolumeSplitTest.OwnerSnapshotOutlasts*`, `ScannedSplitTest`, `SlowPurgeTest.SplitDuringTheFirstPageKeepsTheSnapshot`, and `tests/regression/split_aborts_counter_scans.py`.
