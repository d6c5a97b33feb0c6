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

The workload's writes to a volume are too sparse to time a move, so the drill has closed-loop probes. The simulator showed 12 to 20 ms. On eight
cores a move adds 1 to 7 ms to the median pause and 14 to 28 ms to the worst; a drain moves all of a site's volumes in one revision. With six nodes at
1,000 tx/s, which nearly saturates that machine, the worst moves took 242 and 91 ms, against 75 and 67 ms without one.

Tracing 672 moves on one 8-core VM isolated the cause. The median move took 7 ms from the map to serving. Most slow commits were not within 100 ms of any move, a real-time sleeper on each core saw
no pause over 12 ms, and heartbeats between the sites were 10 to 26 ms late at the same moments. The workload's photos have up to 600 KB, which occupy a 200 Mb/s link for 24 ms, and a commit can wait behind two.

| `--link-mbit` | Worst move | Worst period without a move |
|---|---|---|
| 200, five runs | 56, 53, 53, 67, 70 ms | 30, 34, 47, 38, 40 ms |
| 5,000, two runs | 27, 26 ms | 17, 20 ms |

The worst move still exceeds the worst period without one, presumably because a move sends the photos in flight again. The drill keeps its link and its photos, so it still misses. Meeting the target there needs small messages to overtake a photo on the link, which was not built.

The simulator's figure did hide one timer. In 2 of the 672 moves the new owner's own sync finished after every acknowledgement, and it then waited for the next tick: 5 to 19 ms in the new simulator test, and 0.1 ms since the fix.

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

In the three runs that were broken down, every failed counter was a refusal, in a phase with many busy replies, and none timed out. The first explanation was that starvation brings the cluster close to its capacity, and the
restart exceeds it. That was wrong. These runs take 55% of each core, on 524d290 or later:

| Mean burst | Admission control | Failed, all as refusals |
|---|---|---|
| 40 ms | Unchanged | 0 of 41,494; 0 of 37,418 |
| 100 ms | Unchanged | 488 of 53,114; 1,579 of 55,081 |
| 200 ms | Unchanged | 9,158 of 63,835, some before the first restart |
| 100 ms | Also requires one node's delay to stay above 5 ms for 1 s | 286 of 50,624; 0 of 42,567 |
| 100 ms | Never refuses a counter | 0 of 42,584, with a longest latency of 0.77 s. A second run had no failure until a suspension was refused, because three volumes lacked an in-sync copy. |

The cluster has the capacity, and admission control takes the pauses for overload. A pause raises a node's averaged delay for several samples, the cluster's delay is the highest of any node's, and
a transaction that meets several pauses takes over 300 ms. A loop that is often idle between pauses is not saturated, so the minimum of its raw delays over a second should tell the two apart. That changes
the law that the overload drills measure, and was not built. The drill still fails with bursts of 100 ms.

## Accepting a loss

Restarting a volume empty is simplest, but the likely case is a site lost while the other was still catching up. That copy holds almost everything, then a gap,
then recent entries. Ordinary recovery picks the highest last entry and waits for the gap for ever. So the map names one disk and an epoch, and that
disk ends the history at its first gap. The rule applies only while no sealed copy has an entry of that epoch or later. Otherwise a second failure could
truncate writes that were acknowledged after the operator's decision.

The test of `declare-lost` after a blackout found a planner defect. The restarted site's disks reported "not open" while the dead site's were still up in the map,
so every volume moved to the dead site and looked lost. A configuration now needs an in-sync copy that both reports and is up.

## Pauses of planned moves in 0.1.0

The target for a planned ownership move is a pause of at most 50 ms. Four probes each write one key in a closed loop while North is
drained and returned five times, which gives 40 moves a run. Each move is compared with an equally long period without one. On one 8-core VM:

```sh
twinstore-lab drill maintenance --scenario ownership-moves --nodes-per-site 2 --disk-groups 2 \
  --disk-mode modelled --rate 500 --phase-duration 5 --seed N
```

| Longest pause of a probe, on e950602 | 200 Mb/s link, seeds 1, 2, 3 | `--link-mbit 5000`, seeds 11, 12 |
|---|---|---|
| Median move | 34, 30, 30 ms | 14, 11 ms |
| Worst move | 62, 81, 54 ms | 24, 18 ms |
| Median period without a move | 28, 22, 25 ms | 12, 9 ms |
| Worst period without a move | 37, 43, 37 ms | 24, 29 ms |
| CPU steal | 4.4, 1.1, 1.4% | 0.5, 0.2% |

No transaction failed, but on the default link the worst move misses the target. The load includes photos of up to 600 KB, each of which
occupies that link for up to 24 ms, and other messages wait behind them. In simulated time, without contention for the CPU, a move pauses a
volume for 12 to 20 ms (`sim_test --gtest_filter='*PlannedMove*'`).

## With commit logs

The planners treated commit logs as volumes, but status did not list them. It reported `HEALTH_OK` and a ready failover beside a log with no copy, and 0 copies on a
disk that held one. Two ways to show them:

| Option | Result |
|---|---|
| Rows of `volumes` | Every count and histogram changes its meaning, and programs that group by keyspace meet rows without one. Rejected. |
| `commitLogs`, with its own summary and codes | Chosen. Two existing figures still had to change, because they answer "is it safe": a volume's `survivableFailureCount` is at most the weakest log's, and a disk's `replicaCount` includes logs. |

`volume accept-loss` salvages the logs that cannot recover in the same confirmation. A log that still waits for a disk is only listed: salvaging it would discard records that may
return, and refusing the whole command would protect nothing.

The first test of a lost log hung all four of its disks, and in some runs the log recovered, presumably because nodes answer a seal and serve the log's state from memory. In another, the home node kept
appending to the hung log, and each attempt kept its locks. The router now avoids a log whose owner's disk is not up. The test fails the members first, and the owner last.

A record that a commit log holds can lie in the gap that a volume's salvage skips. One fix replayed such records after the salvage, onto keys with a lower version. That needed a table of
later deletions, and guessed for adds, which are not logged in timestamp order. Applying them at the gap needs neither, and was kept instead.

Drills at 300 tx/s on modelled disks, one run each, on a 32-core host with a load average of 45 to 90:

| Cluster | Scenario | Failed requests | Longest gap |
|---|---|---|---|
| 4 nodes and 2 copies per site | `rolling-restart`, `site-drain`, `hardware-changes` | 0 of 73,522 | 0.08 s |
| 2 nodes and 2 copies | `rolling-restart`, `site-drain` | 0 | 0.13 s |
| 2 nodes and 2 copies | `ownership-moves` | 0 | median 36 ms; the worst, 53 ms, misses the 50 ms target |
| 4 nodes and 1 copy | `hardware-changes` | 0 | 0.06 s |
| 4 nodes and 1 copy | `site-drain`, four runs | 84 of 28,614; 0; 0; 0 | 2.15, 1.23, 0.65 and 0.08 s |

The three long gaps came while a site was drained. In the first, the map did not change and no node missed a heartbeat, and unrelated reads stalled too. The second and third runs were
simultaneous, so a stall of the host would explain both. Beside the fourth, 0.1.0 had 0.07 s. The cause was not found.

A link of 3 Mb/s used to make counters be refused, which the runbook test relied on. One site is now evicted instead and counters are served, so that test fills the disks.

## Upgrade from 0.1.0

`tests/upgrade/follow_upgrade.py`, with 6 nodes and 0.1.0's clients sending 500 tx/s throughout: the gap was 5 to 6 s, the copy of all data included, and 13 s for writes when one node stayed
away. No history had an anomaly. The first run failed because the lab refused its own earlier link state file, whose version had been raised for two fields that fit in its padding.
