# Performance of 0.1.0

The figures before the commit log. `bench/compare` then had tuned cases; use it at `0ede9cc`. [performance-0.2.md](performance-0.2.md) has the later runs.

**With two copies, Twinstore reaches twice the rate of PostgreSQL with a synchronous standby, with no margin. With the default four copies it reaches 1.5 times.**
It is far ahead on contended keys. The second part covers data growth, photos, JSON, scans, restarts and hard disks.

## Highest rate with p99 under 50 ms

Three alternating runs each, in tx/s. Ratios compare medians.

| Case | Target | Twinstore | PostgreSQL | Ratio | Result |
|---|---|---|---|---|---|
| Uniform keys, two copies, no link | 2x | 43,007; 43,007; 43,007 | 20,816; 20,816; 20,816 | 2.07 | Met, narrowly |
| The same: CPU per transaction, us | 0.5x | 401; 402; 396 | 668; 657; 619 | 0.61 | **Missed** |
| With a 4 ms link | 2x | 34,218; 36,548; 36,548 | 18,173; 18,378; 18,378 | 1.99 | **Missed**, narrowly |
| The same: CPU per transaction, us | 0.5x | 408; 414; 401 | 686; 673; 668 | 0.61 | **Missed** |
| Four copies, no link; three standbys | 2x | 22,366; 24,058; 13,319 | 11,758; 15,343; 15,179 | 1.47 | **Missed** |
| The same against etcd, which has three members and 200,000 keys | 5x | | etcd: 4,796; 3,717; 4,796 | 4.7 | **Missed** |
| Zipf 0.9 keys, 4 ms link | 2x | 3,857; 3,895; 4,134 | 642; 603; 616 | 6.3 | Met |
| One statewide ledger, 4 ms link | 10x | 25,237; 23,671; 23,672 | 129; 148; 148 | 160 | Met |

![p99 latency against the offered rate](throughput.svg)

- Equal figures are the same step of a seeded search, whose resolution is 7%. The first row's ratio is therefore between 1.94 and 2.2, and Twinstore's p99 there was 46 to 49 ms.
- **The steps last 3 to 5 s.** For 45 s at 35,000 tx/s, or 1.7 times PostgreSQL's rate, p99 was 55, 41 and 43 ms and nothing failed. PostgreSQL has no such run.
- The tag `baseline` reached 20,882, 20,882 and 22,269 tx/s at 708 to 747 us in the first case, with 10 nodes a site and no pinning.
- Four copies across a link were not measured.

## Latency at 2,000 tx/s

Commit latency in ms, with uniform keys, two copies and a 4 ms link.

| System | p50 | p99 | CPU per transaction, us |
|---|---|---|---|
| Twinstore, 4 nodes | 5.64; 5.52; 5.42 | 7.52; 7.60; 7.37 | 1,437; 1,378; 1,338 |
| The same at the tag `baseline` | 6.95; 5.69; 5.86 | 12.0; 8.23; 9.94 | 2,134; 1,678; 1,753 |
| PostgreSQL | 5.81; 5.86; 5.75 | 7.45; 7.98; 7.37 | 857; 871; 835 |

Both targets are **missed**: p50 is 1.33 times a round trip plus a 0.14 ms sync (target 1.25), and p99 equals PostgreSQL's instead of being below it.

## Other targets

| Target | Figures |
|---|---|
| Service gaps, false failovers, and throughput on 48 machines | [scale.md](../../docs/scale.md); on one machine, [lab.md](../../docs/lab.md) and [disks.md](../../docs/disks.md) |
| Planned move under 50 ms | [maintenance.md](../../docs/maintenance.md) |
| Ten times the data | The second part |

## Bottlenecks

[journal/measurements/throughput.md](throughput.md) has the roofline, the profile and what was tried.

| Miss | Cause |
|---|---|
| CPU | Six independent keys cost about 36 messages, 12 log appends and 14 RocksDB puts. Messages batch only near saturation. Sockets and TLS take over a third of the event loops' time, and no other part over a tenth. |
| Four copies | Each copy inserts, flushes and compacts every record. Two more copies add about 400 us, against 150 us for two more standbys. |
| Latency | A commit waits for the slowest of up to four syncs. On the shared device each takes about 0.35 ms, and two thread hand-offs. |

Most transactions touch most nodes, so the slowest event loop sets the latency; stolen time on one core delays all.

PostgreSQL holds a hot key's lock for one link round trip per write, which bounds its ledger at 250 tx/s. Twinstore's adds commute, and its puts are
[pipelined](../../docs/architecture.md). A transaction with a condition on the hot key gains nothing from that.

## Method

[workload.md](../../docs/workload.md) describes the transaction, the rate search and the checks. The systems ran
alternately on one machine, with real syncs and TLS.

| | |
|---|---|
| Versions | Twinstore `1e07f7d`, PostgreSQL 18.6, etcd 3.4.23 |
| Machine | An otherwise idle virtual machine on a shared host: 32 AMD EPYC cores and one virtual disk with ext4. Servers get 20 cores, the generator 8 and the link 4. |
| Interrupts | The core that takes the disk's interrupts is one of the link's, for every system, so that CPU time is not counted. On a server core it ruins Twinstore's p99. |
| CPU steal | At most 0.4 cores in the reported steps, except in these runs of Twinstore: 1.8 in the first with a link, 4.1 in the third with four copies, 2.4 and 2.5 in the last two with the ledger, and 1.0 in the first of 45 s and the first of `baseline`. |

```sh
bench/compare uniform --step-s 5    # and link
bench/compare four-copies --step-s 4
bench/compare zipf --step-s 3       # and ledger and latency
bench/run.py etcd --quick --step-s 3 --measure max --start-rate 4500
gnuplot journal/measurements/throughput.gnuplot
```

| Case | Nodes per site | Owners | Keys |
|---|---|---|---|
| `uniform`, `four-copies` | 7, with [`--event-loop-cpu`](../../docs/deployment.md) | Both sites | 2 million |
| `link` | 10 | North | 2 million |
| `ledger` | 10 | North | 200,000 |
| `zipf`, `latency` | 2 | North | 200,000 |

Twinstore's settings are the best found on this benchmark, not the defaults. Without pinning, the first case reached 37,600 tx/s on an earlier commit.
The data fits in the caches, and every run uses seed 1. Twinstore flushes and compacts during the steps; PostgreSQL makes no checkpoint.
With contended keys PostgreSQL has a pool of 16 connections.

## Data growth and other paths

The figures are of commit `1e07f7d` unless stated, on a virtual machine with 8 AMD EPYC cores and one virtual disk, which ran the cluster and the client together.
Such disks write 1.3 to 1.9 GB/s, and take 0.15 to 0.2 ms for a synchronous 4 KiB write. Unless a section says otherwise, the cluster has four nodes
with one real disk each, one copy per site and no link delay. Every answer was checked. Semicolons separate runs.
[journal/measurements/other-paths.md](other-paths.md) has the figures of earlier designs.

### Ten times the data

**p99 stays within about 2x, and memory grows by a fifth.** CPU steal is a larger effect than the data's size: the smaller size had more of it in every round. Against that size's best 10 s,
whose p99 was 9.9 ms, the ratios are 2.2, 1.7 and 1.3.

```sh
bench/data_growth.py --warm-up-s 10 --duration-s 40
```

The load is the [benchmark transaction](../../docs/workload.md) at 1,000 tx/s, after the preload's compactions have ended.
Each node has a 2 MiB block cache and 8 MiB of write buffers, so flushes and compactions run throughout. The script allocates memory until 300 MiB is left for the
page cache. The host may still cache the virtual disk.

| | 1 million keys | 10 million keys |
|---|---|---|
| Table files of all nodes, GiB | 0.8 | 6.4 |
| p50, ms | 19; 8.1; 7.1 | 5.9; 6.0; 4.1 |
| p99, ms | 64; 25; 23 | 21; 17; 12.5 |
| CPU steal, cores | 2.2; 1.0; 0.8 | 0.3; 0.3; 0.02 |
| Device reads per transaction, KiB | 29; 26; 27 | 51; 56; 46 |
| Device writes per transaction, KiB | 38; 44; 48 | 60; 67; 62 |
| RSS of the largest node, MiB | 72; 69; 85 | 90; 76; 105 |
| Restart after SIGKILL, until the cluster is healthy, s | 1.18; 1.19; 1.18 | 1.09; 1.15; 1.14 |

The step rewrites only 2% of the larger data set, so it may understate the compaction of the lowest level.

#### Photos

```sh
bench/paths.py --paths photos-1gb photos-5gb restart --codecs protobuf \
  --lab-arguments '--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 8 --write-buffer-mib 21'
```

Eight clients put 100 KB photos. The write buffer is one disk's default share on a node with 12 disks. Steal was under 0.6 cores, but over 2 in the second round.

| | The first GB | The next 5 GB |
|---|---|---|
| MB/s | 144; 76; 165 | 170; 86; 143 |
| p99, ms | 13; 30; 11 | 11; 36; 14 |
| Device bytes per photo byte; two logs and two stored copies make 4 | 5.7; 5.5; 5.6 | 4.2; 4.2; 4.2 |

#### Extrapolation to 30 TB

These are estimates. They assume 208 GB a disk, 12 disks a node, default settings, 90% of the bytes in photos of 140 KB on average, and 10% in 300-byte records.
A disk then has about 620 table files, and 750 to 3,000 value files with 1.3 million photos.

| | Estimate | Basis |
|---|---|---|
| Memory of a node | Under 1 GB, and the [buffers for traffic](../../docs/deployment.md) | 0.5 GB of cache and write buffers, and 2 to 4 bytes a photo. |
| Indexes and filters of a node | 2.4 GB on disk | About 330 KB a table. They are cached in 4 KiB partitions, so a cold read takes up to three device reads. With hard disks, set `cache_mib` to hold them all. |
| Open files of a node | At most 98,000, and the connections | Up to 8,192 a disk |
| Restart | 1 to 2 s if the disks open in parallel, 5 s if their work adds up | 1.1 s, and at most 73 us a file with cached inodes. Tables are opened on demand. Cold inodes on a hard disk take longer, and missed writes must be fetched. |
| Rebuild of one disk | 20 minutes or more | 208 GB at 180 MB/s onto one disk. Pacing for live traffic lengthens it. |
| Rebuild of a site | About 7 hours | 30 TB at 1,230 MB/s ([rebuild.md](../../docs/rebuild.md)). Each source disk reads 4 MB/s, a quarter of a hard disk's rate for random photos. |

### Photos, JSON and scans

```sh
bench/paths.py
```

Each figure is the median of three rounds. Latency is the p50 of a closed loop, and includes the client's encoding and its check of the answer.
Reads mostly hit the page cache. Steal averaged 0.07 cores.

| One call at a time, ms | Put | Put, JSON | Get | Get, JSON |
|---|---|---|---|---|
| A 300-byte record | 1.0 | 1.2 | 0.17 | 0.19 |
| 1,000 such records | 5.8 | 8.0 | 5.1 | 9.3 |
| A photo of 10 KB | 1.3 | 1.4 | 0.19 | 0.25 |
| 100 KB | 1.9 | 2.4 | 0.57 | 0.98 |
| 1 MB | 6.2 | 8.2 | 3.1 | 5.8 |
| 8 MiB | 73 | 118 | 40 | 84 |

| Eight calls at a time, MB/s | Put | Put, JSON | Get | Get, JSON |
|---|---|---|---|---|
| Photos of 100 KB | 197 | 147 | 739 | 469 |
| 8 MiB | 152 | 138 | 692 | 381 |

| One scan of 300-byte records | Protobuf | JSON |
|---|---|---|
| A tag with 10 records, ms | 0.58 | 0.78 |
| A tag with 10,000 records, records/s | 342,000 | 149,000 |
| 100 records in 8 volumes, from a new client, ms | 17 | 12 |
| 500,000 records in 8 volumes, records/s | 341,000 | 136,000 |

| Path | Hardware limit | Gap | Cause |
|---|---|---|---|
| Put of 8 MiB | 20 ms: two hops of AES-GCM at 2.3 GB/s at each end, and one write | 4x | Each stage waits for the whole value, and copies it into new pages. |
| Get of 8 MiB | 7 ms: one hop | 6x | The same |
| Parallel puts | 325 to 475 MB/s: four writes on one device | 1.6 to 3.1x | Not isolated |
| Scan | 3 million records/s: one hop | 9x | Pages are requested one at a time, and each record is allocated and copied at several stages. |

### 4,095 volumes

```sh
bench/paths.py --paths wide-100 status restart --codecs protobuf --lab-arguments '--nodes-per-site 4 --disks-per-node 4 --volumes 1365'
```

The three keyspaces have 1,365 volumes each, and hold almost no data. `status` includes the start of the process and the TLS handshake.

| | 24 volumes | 4,095 volumes |
|---|---|---|
| `twinstore status`, ms | 47; 43; 54 | 69; 71; 86; 73 |
| `twinstore status --json`, ms | 40; 41; 46 | 92; three rounds failed |
| A scan of 100 records in one keyspace, ms | See above | 105; 91; 80; 70 |
| Restart of a node, until its disks are up and the cluster is healthy, s | 1.52; 1.14; 1.50, with 6 GB of data | 0.43 |

In three of four rounds, one `status` call reported a degraded cluster, and the script stopped. In a separate run of 210 calls, one did so:
it reported `NO_CONTROLLER_QUORUM` during the handover of leadership 2 s after the cluster's creation.

### Modelled hard disks

A modelled hard disk serves one operation at a time, with 8 ms for a read or a sync, and 180 MB/s. It has no page cache.

```sh
twinstore-lab up --disk-mode modelled-hdd --nodes-per-site 2 --disks-per-node 12 --disk-groups 2 --copies-per-site 2 \
  --volumes 16 --bypass-link --cache-mib 256 --write-buffer-mib 256 --log-retention-mib 16
twinstore-lab workload --rate 2000 --lookup-rate 0 --duration-s 30 --connections 400 --threads 2 --preload-mb 100
```

That is registry traffic at 2,000 tx/s whose reads hit the cache. A commit waits for the rest of one sync and for its own, on the slowest of its disks, so the limit is about 16 ms.
No transaction failed. **With the default two copies per site, p99 is 50 ms or more.**

| Disks | Copies per site | Commit | p50, ms | p99, ms | Steal, cores |
|---|---|---|---|---|---|
| 48 hard disks | 2 | `1e07f7d` | 32; 29; 28 | 61; 53; 50 | 0.7; 0.2; not recorded |
| 48 hard disks | 1 | Before `fdb316e` | 20 | 37 | 0.02 |
| 96 hard disks on 8 nodes | 1 | The same | 23 | 40 | 0.00 |
| 48 modelled SSDs | 1 | The same | 7.5 | 19 | 0.01 |

With reads that miss the cache, on 192 disks:

```sh
twinstore-lab up --dir hdd --disk-mode modelled-hdd --nodes-per-site 2 --disks-per-node 48 --disk-groups 2 --copies-per-site 1 \
  --volumes 192 --bypass-link --cache-mib 16 --write-buffer-mib 48 --log-retention-mib 2
(sleep 55; for rate in 500 1000 2000 2000; do echo $rate 15000; done) |
  twinstore-bench load twinstore hdd/client.json --keyspace state --threads 2 --key-count 3000000
```

The steps began 20 s after the preload. Two runs, on commit `2559c87`:

| tx/s | Under 0.1 cores of steal: p50 / p99, ms | Failed | 0.5 to 1.5 cores of steal: p50 / p99, ms | Failed |
|---|---|---|---|---|
| 500 | 36 / 201 | 0 | 51 / 462 | 0.2%, refused as overload |
| 1,000 | 43 / 71 | 0 | 66 / 118 | 0 |
| 2,000 | 77 / 131 | 0 | 232 / failed | 5.3% |
| 2,000 | 75 / 126 | 0 | 171 / 329 | 0.6% |

**192 hard disks carry 2,000 tx/s of uncached reads, but with p99 far above 50 ms.** Of the 125 operations a second that a disk serves, 31 are reads, one for each record, and 64 are
syncs of the log. The failures at 2,000 tx/s are arrivals that the generator dropped, as it does once 250 ms of them are in progress. The machine was 70 to 80% busy, and a modelled disk
slows down when its threads wait for a CPU. The full 576 disks were not measured.
