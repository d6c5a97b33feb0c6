# Long scans through restarts and link cuts

Model-written.

## Problem

A backup of 30 TB takes days, so it will meet maintenance. A replicated snapshot lived in the memory of the copies that applied its pin. A rolling restart aborted the scan after the fifth of six nodes (U13).
A scan that read from an isolated site for over a minute was aborted when it failed over, because its renewals had not reached the other site (N27).

## Restarts and moves

| Option | Obstacle |
|---|---|
| A RocksDB checkpoint at each pin | It flushes a disk for each scan, needs its own space accounting, and does not follow a copy that moves. |
| Each copy saves a record's old value before it overwrites it | One more random read and write for every write during a scan, on all four copies. |
| `node suspend` saves the snapshot | It covers no crash and no move, and maintenance waits for readers. |
| Copy the whole snapshot to the restarted node | It costs the volume's size for each restart. |
| A holder sends the changed records, and both keep them in memory | At 12,000 writes a second of 200 bytes, a node gains about 200 KB a second (estimated). A bound of 256 MiB would last 20 minutes. |
| **The holder finds the changed keys in its log, and the receiver stores their old values on its disk** | Chosen. |

The log already lists every key written since the pin, so a holder keeps nothing extra and writes cost nothing. The receiver's snapshot is its own current records under the fetched ones.
It can pass the snapshot on in turn: its fetched keys, and those in its log since. The scratch records use the store's ordinary calls under a volume id from 2³¹, so no storage code changed.

Holders offer, because a restarted copy does not know what it lacks, and a paused scan sends no lease for a minute. They offer only after the epoch has changed since the pin, so a cluster without faults sends no message.
A scrub's snapshot is never passed on, since it must show each copy's own records.

**Limits.** A transfer reads one record at a time for each volume. On hard disks at peak load it may take about as long as the scan has run (estimated). Status [waits](../bugs/bug-OT8-quick-rolling-restart-loses-snapshots.md) until each site has a holder.
A holder whose log no longer reaches back to its capture [compares its records](../bugs/bug-OT2-trimmed-log-loses-snapshot.md) instead. A blackout loses it, and `backup create` then starts again.

## An isolated site

[Two attempts](../bugs/bug-N27-isolated-scan-loses-snapshot.md) had been undone. Refusing pages in the isolated site stopped the last possible export. Keeping snapshots up to 85% of a disk let an abandoned scan take the room of a rebuild.
Refusing each page once, so that the client visits the other site, was considered: with 24 nodes a site and silent URLs, that can still exceed a page's timeout. A hint in the reply would need three clients to act on it, and plain HTTP callers would not.

So the second attempt returns, with the rule that it lacked: such a snapshot is a cache, which yields to any need for space. A node renews the leases from before the cut only while every volume has two in-sync copies in its site,
and its own disks are under 70% full. Otherwise they expire within the usual 65 s. Beyond their last real renewal they count against no limit, since clients that died with a site would otherwise block new reports.

**Cost.** A node cannot tell a cut from a dead site. During a site outage, scans that were open at the failure keep the overwritten records from being freed, up to those bounds.

## Tests

`SnapshotTransferTest` compares the pages after each step of two rolling restarts, and of draining every node, among puts, adds and deletes. `IsolatedScanTest` covers the cut, a rebuild, filling disks and the expiry.
`tests/regression/rolling_restart_aborts_scan.py` overwrites the records between restarts of real processes.
Once, on four real nodes, `backup create` of 180 MB was paused through each node's restart while 1,792 of its 3,000 records were overwritten. It did not start again, and its restore brought back the old values.
