# IS6: one token's snapshots block other offices, and hold memory outside every limit

Model-written. Found by a model-written tester of 0.3.0.

**Symptom.** 96 open snapshots of one report token stopped every batch export of the keyspace. First pages of scans beside large writes took a node to 1.9 GiB.

**Cause.** A volume counted all snapshots in use against all callers. An owner snapshot copies the unapplied writes in its range, and only the number of snapshots was limited.

**Fix.** Reports' snapshots count only against reports. A pin carries a hash of its office, and no other office counts with more than one above the caller's own number, as in the counter windows. A volume has at most 512 in all.

**Reverted.** In d9881401, an owner snapshot also reserved its copies in the node's memory budget, and evicted older ones above a quarter of it. The script passed, but on those three CPUs it passes without the change too. A model-written tester found two worse faults.
The quarter was compared with all reservations, so slow reports made 77 of 77 second pages fail. And copies of up to 64 KiB were counted but never evicted, so abandoned first pages made an idle node refuse batch replies.
A separate sum would avoid both, but one volume's abandoned pages would still abort another's scans.

**Fix of the memory.** Above a separate sum of 64 MiB, a scan [continues on a replicated snapshot](../decisions/lasting-owner-snapshots.md#memory). None is evicted.

**Cost.** A copy that received a snapshot from another copy, or from 0.3.0, does not know its office.

**Tests.** `SnapshotLimitTest.SnapshotsOfOneOfficeUseOnlyItsShare` and `ReportsThatAreBeingReadBlockNoBatchScan`. `OwnerSnapshotMemoryTest` covers the memory.
