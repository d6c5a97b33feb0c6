# Backup, hardware changes and guided recovery

## Restore by comparison

A restore has to resume and must not mix with existing records. A progress file would resume it, but the backup may be read-only,
and the file says nothing about what others wrote meanwhile. Restore therefore merges the backup with a scan of the cluster. Equal records are
an earlier run's, and any other is a conflict, so one mechanism gives both. The cost is reading the backup twice. No alternative was built.

## Parallel backup

One cursor reached 100 to 136 MB/s with 100 KB records and 79 to 99 MB/s with 400-byte records, on a device that writes 830 to 960 MB/s. It had one
page in flight, and a scan without a keyspace went to a random node for each page, which discarded the read-ahead.

Splitting by key range keeps the files in key order, but needs split points that nobody has, and every cursor still reads every volume. Splitting
by volume needs nothing: a Scan returns one token per share of the volumes, each with its own lease on the one snapshot. Restore merges the
partitions with a heap. Each partition has its own client thread and node. One, 4, 8 and 16 partitions took 9.1, 2.0, 1.8 and 2.1 s for 1 GB; the CPU was
then 70% busy, mostly with TLS and copying. Alternating with the old program gave 520 to 630 and 300 to 310 MB/s. The cost is counter latency while it runs (docs/backup.md).

`api.test_backup` took 270 s in a loaded run and 104 s alone. It slept 67 s for a lease that the last pages had already shortened, and synced four copies
of its data. It now waits 17 s on modelled disks, and the simulator tests the 60 s expiry. Restarting the nodes does not release a snapshot, as first assumed: the replayed pin captures it again.

## Import

| Change | 1 GB of 100 KB records | 442 MB of 400-byte records |
|---|---|---|
| Before | 11.0 to 11.9 s | 8.5 to 9.9 s |
| Insert without reading, while keys are new | 10.7 to 11.1 s | 7.3 to 8.2 s |
| Also queue batches per partition (against 11.9 to 13.3 s and 7.9 to 8.3 s beside it) | 6.0 to 6.5 s | 8.2 to 8.5 s |

96 partitions instead of 32 gained 12% for small records on an idle cluster and nothing under load, so it was dropped. Since it did nothing for large records, the
disk seemed to be the limit. A restore of the same data was twice as fast, which showed the cause: twelve rows of one tag filled several batches of one
partition, and the reader blocked on it while the others idled.

## Planned moves

The workload's writes to a volume are too sparse to time a move, so the drill has closed-loop probes. The simulator's 12 to 20 ms shows that no step waits for a timer. On eight
cores a move adds 1 to 7 ms to the median pause and 14 to 28 ms to the worst; a drain moves all of a site's volumes in one revision. With six nodes at
1,000 tx/s, which nearly saturates that machine, the worst moves took 242 and 91 ms, against 75 and 67 ms without one. The cause of the worst cases was not isolated.

## Ids and removal

Disk ids followed the order of the topology file, so a disk added to the third node would have renumbered all later ones. The controller now assigns
ids, and `[[additions]]` records them. It is called before any file is written, and accepts a repeated request, so an interrupted command needs no undo.

Removed rows stay as tombstones that only `get_node()` and `get_disk()` return. Erasing them would make a late message with a removed disk's id abort a node.

## Restarting a node

A drain copies the node's whole data, and a plain restart is a failover. `suspend` reuses the condition of a slow disk, which the planner already evicts and
replaces with log-only members.

The first version failed no transaction, but in four of six restarts a few transactions took over 1 s (`drill maintenance`, 1,000 tx/s, longest gap
1,067 ms). That is the orphan timeout: the suspended node still coordinated transactions when it stopped. It now refuses record calls, and the same
drill's longest gap was 96 ms with seed 1.

`Drill.rolling-restart` once refused 112 of 31,456 counters at 38 to 57% steal. To reproduce it, real-time processes took a share of each of 8 cores in bursts, at 400 tx/s:

| Build | Share taken | Result |
|---|---|---|
| fdb316e | 55% | 23% failed, and 31% of counters before the first restart; working disks were evicted repeatedly |
| With the [rules for pauses](failure-detection.md#pauses-of-a-machine) | 55% | 0.2, 0.3, 0.6 and 3.1% failed. In a fifth run a false eviction made the first suspension fail. |
| The same, without restarts | 55% | None failed in two runs of 75 s; 57 and 0 busy replies |
| The same, with restarts | 30% | None failed |

In the three runs that were broken down, every failed counter was a refusal, in a phase with many busy replies, and none timed out. So starvation brings the cluster close to its capacity, and the
restart's missing node and resynchronization exceed it. The drill still fails on such a machine.

## Accepting a loss

Restarting a volume empty is simplest, but the likely case is a site lost while the other was still catching up. That copy holds almost everything, then a gap,
then recent entries. Ordinary recovery picks the highest last entry and waits for the gap for ever. So the map names one disk and an epoch, and that
disk ends the history at its first gap. The rule applies only while no sealed copy has an entry of that epoch or later. Otherwise a second failure could
truncate writes that were acknowledged after the operator's decision.

The test of `declare-lost` after a blackout found a planner defect. The restarted site's disks reported "not open" while the dead site's were still up in the map,
so every volume moved to the dead site and looked lost. A configuration now needs an in-sync copy that both reports and is up.
