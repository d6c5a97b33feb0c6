# Figures from before the release of 0.3.0

This was `docs/performance.md` until the [release's measurement](performance-0.3.md). **None of it is of the released code.** The comparison with uniform keys is of 82cccc86, and the realistic case of bb15d4e.
Contended keys, planned moves, the continuous backup and the slow node are of release 0.2.0. The rest is of the commits that added each feature, between 160e5a6 and 5786da36.
A [later study](../decisions/commit-stalls.md#the-device-stalls-when-its-host-lacks-cpu) corrects the explanation of the disk's stalls.

**With default settings on one machine and one disk, Twinstore sustains 0.9 times the rate of PostgreSQL with three synchronous standbys, with 1.2 times its CPU and nearly three times
its median latency.** With both systems' files in memory, where neither has real syncs, it sustains 1.6 times the rate with 0.8 times the CPU. Each ratio rests on one undisturbed run of each system.
Twinstore is far ahead on contended puts and adds. [scale.md](../../docs/scale.md) has the figures from separate machines, and
[sizing.md](../../docs/sizing.md#measurements) covers large volumes and hard disks. The figures for planned moves, continuous backups and slow nodes are of release 0.2.0.

## Against PostgreSQL

Uniform keys, four copies, a 4 ms link, and owners at both sites. Semicolons separate runs, and each system's undisturbed run is first.

| Highest rate with p99 under 50 ms | Twinstore | PostgreSQL | Ratio, undisturbed |
|---|---|---|---|
| **On the disk,** tx/s for 20 s | **14,100**; 1,300*; 9,500* | **16,100**; 7,100*; 6,400* | **0.9** |
| CPU per transaction there, us | 890; 4,010*; 1,150* | 720; 1,050*; 1,060* | 1.2 |
| p50 there, ms | 21; 11*; 20* | 7.5; 13*; 15* | 2.8 |
| The best step of 5 s, tx/s | 16,100; 1,300*; 18,700* | 16,100; 7,200*; 12,600* | 1.0 |
| **In memory, without real syncs,** tx/s for 20 s | 28,000; 15,500*; 19,000* | 17,800; 11,900*; 11,800* | 1.6 |
| CPU per transaction there, us | 500; 760*; 670* | 640; 800*; 850* | 0.8 |
| p50 there, ms | 29; 20*; 23* | 7.0; 5.3*; 5.5* | 4.2 |
| The best step of 5 s, tx/s | 30,000; 15,500*; 19,000* | 17,800; 11,900*; 11,800* | 1.7 |

\* The host was overloaded: in some steps of the run, the hypervisor withheld 4 to 11 cores. The medians of all runs give 1.3 on the disk, which reflects that noise, and 1.6 in memory.

The target of 2.5 times PostgreSQL at 400 us and the interim goal of 1.8 times at 600 us are **missed**. Only the CPU of the undisturbed run in memory is within 600 us.

**The shared disk limits Twinstore.** Its 24 disk directories are on one device, to which it writes 30 KB per transaction, or 430 MB/s, against PostgreSQL's 14 KB. At higher rates, log writes
[stall in that device](../decisions/commit-stalls.md) for 60 to 350 ms on all nodes at once, while 7 of the servers' 20 cores are idle. The case in memory shows the limit without any device; it does not measure a deployment with a device for each directory.

Both systems warm up for 20 s on the disk, so that a new log has been filled with zeros, and for 5 s in memory. [The journal](commit-path-against-postgresql.md) has every run.

The realistic case adds three conditions and a Zipf lookup to each transaction, and has clients at both sites, a checkpoint in each minute, and over three times as much data as its caches hold; the kernel's page cache holds all of it.
Its figures are of bb15d4e, on another machine of the same kind. Stalls set PostgreSQL's figure, which is no basis for a ratio.

| Highest rate with p99 under 50 ms | Twinstore | 160e5a6 | PostgreSQL |
|---|---|---|---|
| Realistic case, tx/s for 60 s | 5,700; 5,300 | 4,600; 4,000; 4,400 | 580; 780; 700 |

The figures for contended keys are of release 0.2.0.

| Highest rate with p99 under 50 ms | Twinstore, tx/s | PostgreSQL, tx/s | Ratio |
|---|---|---|---|
| Zipf 0.9 keys, 3 s steps | 1,780; 1,780; 1,970 | 560; 530; 650 | 3 |
| An add to one statewide ledger, 3 s steps | 14,100; 15,900; under 4,900* | 107; 120; 137 | Over 100 in two runs |

\* The host was overloaded.

A counter that reads one hot record and writes it conditionally, retrying at once on a conflict, gains nothing from Twinstore: **neither system keeps p99 under 50 ms at 40 tx/s.**
Use an add instead. PostgreSQL's `SELECT FOR UPDATE` avoids the retries, and was not measured.

| Conditional write, tx/s for 5 s | Twinstore p50 / p99, ms | PostgreSQL p50 / p99, ms |
|---|---|---|
| 20 | 15 / 39; 15 / 39; 16 / 42 | 6.9 / 18; 6.9 / 19; 8.0 / 21 |
| 40 | 16 / 100; 15 / 81; 17 / 98 | 7.5 / 98; 6.7 / 116; 176 / 7,200 |

```sh
bench/compare defaults --confirm-s 20                           # and memory
bench/compare realistic
bench/compare zipf --quick --key-count 200000 --step-s 3        # and ledger
bench/compare conditional --key-count 200000 --fixed-rate 20 --measure fixed
```

[workload.md](../../docs/workload.md#compare-with-postgresql-and-etcd) describes the transaction and the checks. Twinstore and PostgreSQL 18.6 ran alternately, with TLS and, except in memory, real syncs, on a
virtual machine with 32 AMD EPYC cores and one virtual disk; the servers had 20 cores. Twinstore had 6 nodes a site, each with two disk directories. Outside the realistic case, the million keys
(200,000 if contended) fit in the caches. Twinstore flushes and compacts during the steps; PostgreSQL's checkpoint interval is 30 minutes.

## Cores of one machine

`bench/machine_cores.py --start-rate 5000` pins one machine to 1 or 8 cores, where it owns every volume and coordinates every transaction of 3 reads and 6 writes.
There is one copy in each site, no link delay, and the disks are in memory. The other site and the generator shared 24 busy cores of the same virtual machine.
Three alternating runs, with steps of 3 s that rise by 20%:

| Cores | [Nodes](../../docs/sizing.md#nodes-per-machine) | Highest tx/s with p99 under 50 ms | Highest committed tx/s |
|---|---|---|---|
| 1 | 1 | 6,016; 6,016; 6,016 | 7,137; 6,964; 9,632 |
| 8 | 1 | 4,898; 4,897; 4,897 | 7,119; 7,113; 8,157 |
| 8 | 6 | 21,062; 25,246; 17,453 | 32,889; 39,188; 30,122 |

Six nodes on 8 cores carry 3.5 times the rate of one core within the latency limit (2.9 in the worst run). The last column includes requests that finish after their step, so it is no sustained rate.

## Transaction functions

Twenty C++ clients in the south scan a customer's holds, get one record and write it. The north owns the keys. The lab's default cluster ran on 10 cores, with a 4 ms link and files in memory.

| 20,000 keys | Reads | p50, ms | p99, ms | Reruns per 100 |
|---|---|---|---|---|
| Uniform, 500 tx/s | Nearest copy | 5.9; 5.7; 5.8 | 14; 13; 9 | 0; 0.1; 0 |
| | Owners | 13.8; 13.9; 13.8 | 16; 20; 17 | 0; 0; 0 |
| Zipf 0.9, 1,000 tx/s, half of them from the north | Nearest copy | 5.7; 5.8; 6.7 | 38; 38; 42 | 4.9; 4.2; 3.9 |
| | Owners | 13.6; 13.8; 13.7 | 37; 37; 37 | 3.7; 4.0; 4.1 |

| 20 counters [take plates](../../docs/data-modelling.md#allocate-stock), one run | Plates a second | p99, ms |
|---|---|---|
| The first of one box | 100 | 1,350 |
| From a random key of one box of 10,000 | 1,440 | 26 |
| The first of their own box | 1,720 | 20 |

```sh
twinstore-lab up --dir lab --link-rtt-ms 4
twinstore-transaction-bench --config lab/client.json --duration-s 3 --keys 20000 --rate 500   # --read-owners; --zipf 0.9 --north-clients
twinstore-transaction-bench --config lab/client.json --duration-s 3 --keys 10000 --workload stock-random
```

## Reports

The count and sum of two keyspaces' receipts in one snapshot, on the same cluster and cores. Half of the records hold 100 bytes of text. The ranges are of 5 and 13 alternating runs.

| Records | Twinstore, ms | PostgreSQL, ms | PostgreSQL with 8 workers, ms |
|---|---|---|---|
| 1 million | 42 to 65 | 35 to 47 | 27 to 30 |
| 4 million | 387 to 834 | 110 to 189 | 67 to 95 |

The target of three times PostgreSQL's time is met for 1 million records, and **missed** for 4 million. A record takes about 0.3 us of CPU.
Beside four clients that count 2 million records without a pause, the p99 of 1,000 transactions a second rose from 46, 29 and 32 ms to 103, 83 and 91 ms, and none failed.

```sh
bench/aggregate.py --postgresql-bin DIRECTORY --data-directory /dev/shm --lab-arguments '' --rows 1000000
```

## Photos

Eight clients put and then get 1 GB of 100 KB photos, on four nodes with four copies and no link. The nodes share 12 CPUs and one virtual disk.
Device bytes are those that Linux charges to the nodes, which omits the file system's journal.

| | MB/s | p99, ms | Device bytes per photo byte |
|---|---|---|---|
| Put | 120; 124; 121 | 13; 12; 13 | 4.43; 4.43; 4.43 |
| Get | 1,175; 1,122; 1,143 | 1.6; 1.6; 1.5 | |

```sh
bench/paths.py --paths photos-1gb --codecs protobuf --copies 4 \
  --lab-arguments '--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 8 --write-buffer-mib 21'
```

## Example application

Twenty counters in one Python process register 320 to 364 vehicles a second, each with a plate from its box, a receipt and a fee. The rate is 304 in a run that loses their site.
The command is the [tutorial](../../docs/tutorial.md)'s `registry simulate A 20 100`, run three times on the default lab with disks in memory, and ten cores for the lab and the client.

## Request tracing

`twinstore-tracing-bench` measures the CPU time of a request's id, trace and [load counts](../../docs/monitoring.md#load), with 190 offices and keys that never repeat within the sketch. Three runs on a 32-core VM whose other cores were busy:

| Request | Microseconds |
|---|---|
| A read of one key | 0.53 to 0.55 |
| A commit of 6 writes and 2 conditions | 0.90 to 0.92 |
| 8 writes and 8 conditions, the most that are counted | 1.1 to 1.5 |
| 500 writes, whose keys are not in the CPU's cache | 2.7 to 3.6 |
| A node's answer to one `GetStatistics` | 95 to 236 |

## Planned moves

In one run of 40 ownership moves, the median move paused a volume for 11 ms and the worst for 27 ms. The target is 50 ms.

```sh
twinstore-lab drill maintenance --scenario ownership-moves --nodes-per-site 2 --disk-groups 2 \
  --disk-mode modelled --rate 500 --phase-duration 5 --link-mbit 5000 --seed 11
```

## Continuous backup

These runs were on an overloaded machine, so rates are lower bounds. `bench/continuous_backup.py`, six rounds with 1,000 MB of JSON records. The four nodes and the commands shared the machine.

| Measure | Target | Result |
|---|---|---|
| Age of the newest restorable moment, at 2,000 tx/s | under 10 s | Median 2.8 to 5.5 s, at most 7.8 s |
| Base, written by the follower | 70% of `dd` | 160 to 390 MB/s; **missed** in five rounds of six |
| `dd` with `conv=fsync` | | 310 to 1,440 MB/s |

The effect on counter latency has not been measured on a quiet machine.

## Backup and restore

`bench/restore.py text random images`, on four nodes with four copies, 8 volumes and one shared disk. Each figure is from one run of 0.6 to 2 GB, and a restore includes both passes.
The values in parentheses are for a restore through the commit logs (14618141).

| Records | Restore: device bytes per byte and copy | Import: the same | Restore: CPU s/GB | Restore, MB/s | Backup, MB/s |
|---|---|---|---|---|---|
| 240 bytes of text | 1.14 (4.20) | 1.12 (4.13) | 87 (95) | 32 | 214 |
| 300 random bytes | **2.66** (4.63) | **2.51** (4.45) | 91 (97) | 20, on a busy machine | 167 |
| 100 KB images | 1.05 (1.05) | 1.05 (1.04) | 41 (31) | 86 | 641 |

The target of 1.5 bytes is **missed** for small records that do not compress, because the log has them too. The command uses under 1 CPU s/GB (7 to 23).

| Restore of 400 MB of text into 32 volumes, with disks in memory | Bulk load | Through the commit logs |
|---|---|---|
| 4 nodes with one processor each, MB/s | 41 | 25 |
| 8 such nodes, MB/s | 59 | 35 |
| Counter p99 at 1,000 tx/s, alone and beside the restore, ms | 20 and 40 | 6 and 107 |

48 nodes restore 30 TB in 24 hours at 7.2 MB/s each, and 100 TB at 24 MB/s. The runs above have 7 to 10 MB/s per node for text, and 21 for images. **No run had more than 8 nodes,** and doubling them gave only 1.4 times the rate.
The [work that the command does alone](../../docs/backup.md#on-the-nodes) has not been measured at scale. One process also parses an import and verifies a new base.

## Controllers

Eight nodes at 2,000 tx/s and as many lookups, with disks in memory, on 12 processors of a shared machine. One run of each scenario; every counter transaction succeeded.

```sh
twinstore-lab drill controller-loss --data-mb 50 --phase-duration 3 --link-mbit 1000
```

| [Scenario](../../docs/lab.md#controller-loss) | Longest gap of a volume |
|---|---|
| `witness-then-site`; `site-then-witness` | 0.38 s; 0.75 s |
| `together`; `witness-and-link` | 0.66 s; 0.72 s |
| `restarts` | 0.69 s |
| `pinned-quorum`; `growth` | 0.68 s; 0.68 s |

Pinning the quorum took 0.8 s, a move 2.1 s, and adding two witnesses 1.4 s. Earlier runs beside other load had gaps of up to 1.2 s.

## Slow site or link

Eight nodes with modelled disks at 570 tx/s, on 6 processors of a shared machine, one run of each scenario:

```sh
twinstore-lab drill sick-site --duration 20
```

| Fault | Mirroring | Failed in the first 10 s | Failed afterwards | p50 afterwards | Full redundancy after the repair |
|---|---|---|---|---|---|
| Disks 70 ms slower | continues | 0 | 0 | 131 ms | |
| Disks 1,000 ms slower | suspended | 0.1% | 0 | 3 ms | 16 s |
| Disks at 70% of the write rate | suspended | 0.1% | 0 | 6 ms | 24 s |
| Disks at 10% of the write rate | suspended | 6% | 0 | 2 ms | 17 s |
| Link at 90% of its load | suspended | 4% | 0 | 4 ms | 8 s |
| Link at 25% of its load | suspended | 27% | 0 | 5 ms | 21 s |

These runs had processor time to spare. In runs without it, up to 9% of the transactions failed after the first 10 s, and up to 13% while the site returned.

## Slow node

Eight nodes with modelled disks, two runs of each scenario:

```sh
twinstore-lab drill slow-node --rate 300 --connections 50 --data-mb 5 --phase-duration 6 --link-rtt-ms 4 --link-mbit 0
```

A node with 75 ms of network or event loop delay was bypassed after 2.1 to 2.4 s. Counter p99 was then 0.7 to 1.2 times the healthy one.
