# Owner snapshots through splits and moves

Model-written. It fixes [K30](../bugs/bug-OT1-split-fails-scans.md) and the memory of [IS6](../bugs/bug-IS6-snapshots-block-other-offices.md).

## Splits and moves

An open owner snapshot is a snapshot of the copy's store and a few changes. It needs no lock and no lease once its owner has held the leases after every volume closed it, which the first read checks.
It therefore moves from the owner to the copy, and outlasts the tenure. Balance follows a split within seconds, so moves had to be covered too.

| Option | Why not |
|---|---|
| Replicate every paged scan | Two log entries per volume for each search, most of which never ask for a second page. |
| Hand the snapshot to the next owner | A transfer for each of up to 128 snapshots, inside a pause of 40 ms. |
| Name the holders in the page token | One for each of up to 65,536 volumes. |
| Ask all nodes after a miss | An expired scan of 1,536 volumes would send 74,000 reads, and renewals would need a broadcast. |
| **Each node remembers the last eight owners of each volume, and the token has the map's revision** | Chosen. Without an owner change since that revision, it sends no further message. |

A copy that has moved away is deleted only once its snapshots have expired, unless its disk is 70% full. An abandoned first page therefore delays that deletion by up to 65 s.
A verdict of a scrub, a salvage and a replaced base drop the snapshots. One that was opened with one failure domain left still ends with its owner, since it may show commits that a salvage discards.

A model-written tester found two gaps in the first version. A suspended node's disks are down in the map, so it was not asked. And a node that had restarted since the move did not know the former owner.
Such a node now asks all nodes, for tokens from before its first map and volumes whose configuration has changed since. `MovedOwnerScanTest` covers both.

**Open.** The tester also moved a volume back to its former owner after the logs were trimmed. That copy replaces its base, and so aborts the scan: 6 of 957 under drains and splits, and none of 808 under splits alone.
Keeping the snapshots needs the store to serve a dropped generation, which was not tried. `RebuiltFormerOwnerIsExpectedToLoseItsSnapshot` shows it.

## Memory

A snapshot copies the writes in its range that the store does not have yet: up to 13 MiB beside large commits.

| Option | Why not |
|---|---|
| Evict above a limit | Tried and reverted: it aborts scans. |
| Refuse first pages above a limit | Abandoned pages would refuse others for 65 s. |
| Share the values | It lowers the sum, but bounds it only by the writes of 65 s. |
| Move the copies to the disk | At 100 first pages a second, hundreds of MB/s. |
| **Above 64 MiB on a node, continue on a replicated snapshot** | Chosen. A pin follows those writes in the log, so it copies none of them. The fallback existed for long scans. |

A pin would still copy up to 1 MiB of applied writes, so a copy now gives them to the store first if they exceed 16 KiB.

**Cost.** Above the limit, a paged scan beside large writes waits for two log entries behind them, and can get a busy reply while the volume's log is backlogged. A single page is not affected.
