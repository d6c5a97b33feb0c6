# Rebuilding at the link's rate

## Problem

On 48 machines with a 10 Gb/s link, an empty site took 678 s for 81 GB that plain TCP copies in 63 s. [resync-pacing.md](resync-pacing.md) describes the pacers of that
version (`0ede9cc`). They were tuned at 200 Mb/s on one quiet machine.

A quarter of the registry reproduces it: 6 virtual machines a site with 4 cores and 12 disk directories each, 1,024 volumes, 2.5 Gb/s with a 4 ms round trip, and 500 tx/s with as many
lookups. [bench/machines](../../bench/machines) has the scripts. Figures here are single runs on that slice unless stated, and the machines' speed varies by up to a factor of 2.

| `0ede9cc` | Result |
|---|---|
| Control: 6 plain TCP streams into synced files | 325 MB/s, so 47 s for 15.3 GB |
| The control at 85% of the link, beside the load | Counter p50 from 25 to 29 ms, p99 from 80 to 92 ms |
| Empty North, 15.3 GB of photos | 276 s. The link carried 146 MB/s at first, and 8 to 38 MB/s in the second half. Estimates ranged from 0 to 7,306 s. |
| A third of North's disks fail | Unfinished after 150 s, at 19 to 87 MB/s |
| 10 s outage | 26 s, of which the last 12 s moved under 1 MB/s for the copies of one node, with the limit `node-load` |
| 40 s link cut | About 4 s |

### Why some repairs never seemed to end

| Symptom | Cause |
|---|---|
| A few volumes keep three copies for 40 s and more after an outage; a rebuild is unfinished minutes after the load | No protocol fault was found. One node's delay stayed above an absolute target of 1 or 2 ms without any repair, so its budget fell to the minimum share and stayed there. Every volume with a copy on that node then waited. On one machine, a scan flood with wiped disks finished 10 s after the load, and 30 s after it with 20% pauses and 2 ms of jitter; 200 s was not reproduced. |
| After a cut and a power loss, no copy caught up for 27 s | Idle connections outlived their peers' processes, so each node lost its first reply to each peer, at 5 s a loss. Peer connections now use TCP keepalive. |

## Roofline

A node's share of the link is 52 MB/s. A target also sends and receives a second copy, so it moves 156 MB/s and writes 104. [copy-files.md](copy-files.md) has the CPU per byte of exports and ingestion, and
one disk byte per stored byte. On these machines the tunnels cost more than Twinstore: in a rebuild of photos a target's bulk thread took 0.2 to 0.3 cores, its export and ingestion 0.15 to 0.27, and
the tunnel's processes rose from about 1.1 to 1.5 cores. Buffered writes with a sync per MiB reach 160 to 260 MB/s there, and direct writes 0.85 to 1.9 GB/s.

## Steps

Empty North, 15.3 GB of photos, on the slice. The control takes 47 s. The machines' noise changed much between runs, and the builds were not alternated, so only large differences mean something.

| Step | Link | Full redundancy | Counter p99; healthy |
|---|---|---|---|
| `0ede9cc` | 55 MB/s on average | 276 s | 75 to 149; 103 ms |
| Bulk thread, fixed numbers of fetches, and the first rate law; cells still as protobuf | 29 to 197 MB/s | Unfinished at 150 s | |
| The second rate law | 284 to 301 MB/s | 87% of the volumes at 100 s | 127 to 293; 97 ms |
| Chunks that the target ingests, and spurious decreases undone | 305 MB/s | 93% at 100 s | 133 to 265; 187 ms |
| Inside the site, the round trip to all peers instead of the current targets; direct writes; the event loop's classes | 305 MB/s | 63 s; 83 s in a second run | 163 to 219; 75 ms, then 411 ms |
| With the commit log, and a minimum rate inside the site | 304 MB/s | 85 s | 121 to 153; 44 ms |
| Even placement (48 machines, 101 GB, control 78 s) | 1,230 MB/s | 98.5 s | 169 to 219; 107 ms |

So the rate law gave the link's rate by itself, and the rest went into the second copies. What files gain alone is not separated from the machines' noise here.

### The rate law

*Model* figures are from the simulated link of `tests/admission/repair_pacer_test.cc`.

| Option | Result |
|---|---|
| One budget per site, agreed through heartbeats | Not built. A node with a bottleneck of its own would drag all down, which was the old failure. |
| A plateau as in CUBIC, and a threshold that rises whenever a decrease seems not to help | *Model:* 81 to 87% of the link, a p99 queue of 26 ms, and 35% with jitter. A higher threshold caused larger overshoots, which raised it again. |
| Accelerating probes, a threshold from the samples' own variation, and a separate rate while a queue drains | *Model:* 94 to 95%, 8 ms, and 91% with jitter. Kept. |
| Sources below the mean grow by 2% an interval | *Model:* late starters had 8% of the others' rate before, and 86% after. Kept. |
| No window, since heartbeats report a queue within 100 ms | **Wrong.** On 48 machines, 3.4 s into the rebuild, a few sources were unreachable from North and 20 nodes were evicted for up to 0.8 s. We infer that those sources had outgrown their share, which the link's shaper then cut. |
| A window of the round trip plus 40 ms | The link's rate is unchanged, and five further starts on 48 machines evicted nothing. Kept. |
| Inside a site, the round trip to the current targets only, to see a full port | One target gives intervals without a sample, which count as a queue. Rates collapsed. |
| Inside a site, the link's threshold | The copy's own CPU use raised the variation, and the threshold with it. A disk group of photos had a p99 of 415 ms, and one node was evicted for 0.4 s. Capped at 3 ms, JSON had 255 ms and no eviction; photos were not repeated. |
| An idle source loses 6% an interval, and keeps its small probing step | At the end of two JSON rebuilds, 7 to 11 sources sent 10 MB/s together. It now loses 2%, and the step keeps growing. That is checked only in the model. |

### Placement

The tails of 20 to 30 s looked like slow machines, and we first tuned the rate inside the site. Counting copies per node showed 512, 512, 438, 323, 263 and 0. Two nodes had been evicted a moment before
the others, so their volumes had three or four stale copies in North. Once all were empty, the tie went to the lowest disk. It now goes to the least loaded one, and 24 nodes had 325 to 350 copies each.

A node that returns over 2 s after half of its site still gets nothing until rebalancing. Displacing a replacement that has not begun to copy would fix that, but the controller does not know which have.

### Compression inside a site

8 GB of JSON on the slice, uncompressed inside the site: the link's part ended after about 15 s, and the second copies after 35 s, with the uneven placement above. `0ede9cc` was unfinished at 300 s.
Chunks are now always compressed, because the tunnels cost more per byte than zstd. That gain was not measured alone.

### Resuming

`drill resync --scenario target-crash` sent 561 MB for 416 stored. Ingested files fill no memtable, so the header with the position was flushed only every 128 MiB, and each ingestion was as large as all before it.
With a flush every 16 MiB and ingestions of a quarter, four runs at 500 tx/s sent 1.05 to 1.11 times the stored bytes. The smaller files have not run on separate machines. In one of those runs 14% of the counters failed,
with no eviction, while a simulator run and a build saturated the host. Two further seeds without that load failed none; the cause is not proven.

On a lab link of 200 Mb/s with 2 ms of jitter, nodes paused 10% of the time, and 500 tx/s, a rebuild used 88% of the spare capacity, at a p99 of 106 against 57 ms.

## On 48 machines

[The last section](#measurements-before-release-030) has the table. Its photo and outage rows are of `7364fb4`, before the window and the 3 ms cap, and include the two evictions above. The JSON rows have both changes.
A 10 s outage took 4.2 s on the slice, from 26 s. The 40 s link cut and the cut with a power loss were not repeated on the new code.

## What is left

**Counter p99.** The old pacers held it near 1.0 to 1.7 times at a sixth to a tenth of the speed. The new ones give 1.6 to 2 times at the link's rate.

| Experiment | p50; p99 in ms | Healthy |
|---|---|---|
| The control at 85% of the link, without second copies | 29; 92 | 25; 80 |
| A rebuild with second copies held to 0.5 MB/s | 34; 133 | 24; 66 |
| A whole rebuild, ten minutes later | 39 to 43; 121 to 153 | 25; 44 |
| JSON on 48 machines | 70; 383 | 27; 102 |
| The same with the bulk threads at `SCHED_IDLE`, on 18 targets | 61; 260, and about a third slower | 27; 101 |

The event loop is not the cause: a profile of a target's loop showed it 35% busy, with no repair function among its large items. The machines are 50 to 85% busy, and a round trip inside North grows from 2 to 5 to 10 ms.
`SCHED_IDLE` halved the loops' delay, but the runs differ in too much, and it leaves a rebuild almost nothing on a saturated machine. It was not adopted. Slowing the rebuild by the counters' own latency was not tried.

**Compressible records.** The link was idle most of the time, and the targets took in 1,340 MB/s of chunks at most, or 170 MB/s of records a node. Twice the link's rate needs 210. Forwarding a chunk unchanged to the second copy would
save the second export, about 4 of the 15 CPU seconds per GB. It needs both copies to stage the same snapshot, and was not built.

## The 101 GB run, repeated at `ba256d3`

Other machines than in the first run, with the same sizes; one North machine was much slower than the rest. No control was run beside it. The history was valid, and no counter transaction failed.

| | |
|---|---|
| Link | 1,246 to 1,268 MB/s from 15 s to 81 s |
| North has caught up (`WINNER_CLEARED`) | 87.8 s |
| Full redundancy | 117.7 s. The last 232 volumes took 29 s, with no traffic on the link; a node was declared slow at 106 s. |
| Counter p50; p99 | Healthy 28; 250 ms. In each 30 s: 63; 330, 97; 636, 100; 689, 29; 449 |
| Estimate | 25 to 60% too low until 65 s, because it did not foresee the tail |
| Evictions | Up to three `DISKS_DOWN` events after the site's own, the last at 31 s. Counters also got busy replies near 96 s. |

So the link is full, and the two misses stand: p99 is 1.3 to 2.8 times the healthy one, and a slow target machine sets the end.

## The window did not bound the queue

Slightly larger outcomes made a simulated repair across a 1 MB/s link report silent nodes. The link's window is the rate times 40 ms more than the round trip, and the rate kept rising while half of it was used. So it
reached about twice the link's capacity, and the window grew with it. The rate now stops rising while every acknowledgement of an interval takes longer than the window. With 185 to 215 records, 2 of 31 variants of
`RepairOfVolumesAndCommitLogsDoesNotEvictAcrossASlowLink` failed before, and none after. A first form compared the delay with the long-term minimum round trip, and so starved repairs after a change of route
(`LongerRouteIsNotLoad`). It was measured only in the simulator.

## Measurements before release 0.3.0

These figures and commands stood in `docs/rebuild.md` until 5786da36.

48 nodes with 12 disk directories each, 4,096 volumes, two copies per site and default pacing. The link has 10 Gb/s and a 4 ms round trip. The load is 2,000 counter transactions and
2,000 lookups a second. Each node is a shared virtual machine with 4 AMD EPYC cores and one device, whose speed varies by up to a factor of 2. The network's tunnels run on those cores.
Each row is one run. No counter transaction failed during a repair, and the checked histories (the empty sites and the group of photos) had no anomaly.

| Repair | Full redundancy | Plain TCP into synced files | Counter p99 in each 30 s | Healthy p99 |
|---|---|---|---|---|
| Empty site, 101 GB of photos | 98.5 s; the link carries 1,230 MB/s | 78 s (1.26x) | 169, 193, 219 ms | 107 ms |
| The same, with one slow machine | 118 s; both sites hold everything after 88 s | | 330, 636, 689, 449 ms | 250 ms |
| Empty site, 32 GB of JSON records that compress 3:1 | 31 s | 25 s (1.3x) | 383 ms | 102 ms |
| One of four disk groups, 50 GB of photos | 39 s, at 1,300 MB/s | 1,465 MB/s inside the site (89%) | 415 ms | 65 ms |
| The same, 16 GB of JSON records | 11 s | | 255 ms | 124 ms |
| Outage of 10 s | 4.7 s | | 290 ms | 116 ms |

For the photos, the estimate was within 25% of the time left from the first tenth until 45 s before the end. It was 3 to 12 s too low. With the slow machine it was about 33 s too low.

At these rates 30 TB take **6.8 hours** if they do not compress and no machine is slow; exactly 10 Gb/s would allow 6.7. Compressible records took as long per byte, because the targets' CPUs were the limit.
A disk group's 15 TB take about 3.2 hours. These are extrapolations from a three-hundredth of the data.

Those runs lacked the link's window, the overlap of steps, the pauses for busy CPUs and the moves off slow targets. With the window alone, on one machine, 8 nodes, 200 Mb/s and 1,000 tx/s, counter p99 is 25 ms against 17 ms (1.49x), and the rebuild uses 94% of the spare capacity:
`drill rebuild-storm --scenario constant-link --data-mb 400 --phase-duration 10 --rate 1000 --disk-mode modelled --copies-per-site 1`, one run.

These are from one shared machine. The links lead to the methods.

| Measure | Result |
|---|---|
| [A volume of 1 GB](snapshot-differences.md) of JSON records, from the wipe to full redundancy | 7 to 13 s without the bursts |
| [Link bytes](snapshot-differences.md) after a trimmed log, with 1% changed | 1.4% of a full copy for random records, 2.7% for JSON, and 0.7% for photos |
| [One of four targets](repair-moves.md) at under half of its share of the link | 1.25 times as long as with equal targets |
| [Counter p99](repair-latency.md) against healthy, inside a site whose CPUs are the limit | 1.35x, against 4.0x without the bursts. A second run, on a busier machine, had 16x. |
| The same across the link, in the simulator | 1.19x |

### Misses

- **Counter p99 within 1.25x is shown only in the simulator.** The bursts and the present window have not run on separate machines.
- **Where CPUs are the limit, the bursts lengthen a repair** up to three times.
- A source reads photos in the order of their keys, so a hard disk seeks for each.
- **Compressible records do not reach twice the link's rate.** Four cores ingest at most 170 MB/s of them beside the load, for both copies together.
- A slow machine keeps about two of its pending copies, and is still the source for its site's second copies.
- **A rebuild can cause false evictions.** Both rebuilds of photos had some, of nodes or disks that then rejoined.
- Many sources that rebuild a single node are limited only by TCP and its 16 fetches. That has not been measured.

### Repeating them

[bench/machines](../../bench/machines) has the scripts. Every machine needs `twinstore`, `twinstore-lab`, those scripts and the cluster directory.

```sh
create_cluster.py --north HOST... --south HOST... --controllers HOST HOST HOST HOST HOST --output cluster \
  --setting 'storage.cache_mib = 4096' --setting 'storage.write_buffer_mib = 2048' --setting 'storage.log_retention_mib = 128'
process start /srv/bench north-01 cluster                  # on each machine, with the names of its processes
twinstore-lab fill --config cluster/client.json --kind photos --megabytes 2084 --threads 1 --concurrency 4   # on each node

# These two at the same time, on each North node and on the generator:
sleep 45; process wipe /srv/bench north-01; sleep 8; process start /srv/bench north-01 cluster
measure_repair.py --config cluster/client.json --fault-s 44 --repair-s 53 --threads 6

raw_link.py receive 9000 /srv/bench/raw                    # the control, on each North node
raw_link.py send NORTH_HOST 9000 10                        # and on its South counterpart
```

`process kill` causes an outage, and `process fail` the loss of a node's disks.
