# Storage throughput

The transaction is that of [throughput.md](../measurements/throughput.md): 3 reads and 6 writes of 300 bytes, with two copies. The aim was to cut the storage's CPU time to a third.

"Cluster" below is 4 nodes on 5 cores of an 8-core virtual machine, with 400,000 keys and real syncs. Its host had other tenants, and latency followed the CPU steal
more closely than any setting. A busy event loop spends spare time on smaller batches, so at a fixed rate a saving shows as lower latency rather than as less CPU.
"Alone" is a program that drove one `CellDatabase` with the batches and reads of an owner and a member, on 200,000 keys.

## Profile

At 5,000 tx/s, `fdb316e` took 852 us a transaction, 46% of it in storage.

| Part | us | Cause |
|---|---|---|
| Reads | 95 | A cached `Get` took 20 us: a skip list, then a filter partition and two index levels in each table. |
| Log | 93 | About 290 us a sync, nearly all in the kernel. |
| Memtable inserts | 77 | 5 us each, waiting for CPU cache misses in a skip list of 64 MiB. |
| Flushes | 40 | Mostly the first touch of new pages, in the page cache and the block cache. |
| Compactions | 30 | |

## Cells

Microseconds a transaction, alone, one run each. The machine was shared, and repeats differed by about 10%.

| Step | Writes | Record reads | Outcome read | Background | Total |
|---|---|---|---|---|---|
| Cell cache, flushes still filling the block cache | 64 | 7.8 | 3.7 | 36 | 111 |
| Cell cache | 59 | 3.3 | 4.1 | 34 | 101 |
| And insert hints | 42 | 3.1 | 3.6 | 30 | 78 |
| And no per-thread counters | 38 | 3.0 | 3.2 | 25 | 70 |
| And 8 memtables a flush | 22 | 2.8 | 5.8 | 24 | 54 |

**Cell cache.** Single cells share the LRU cache with blocks, so there is one budget and no split to tune. A generation is cached only once it has been read, so members
skip it. The cost: a new owner starts with no cached cells, and a scan of recent writes reads the page cache instead of the block cache. On a modelled disk, which has no page cache, it reads the device.

**Small memtables.** A read that misses the cell cache checks one more Bloom filter for each. That is the outcome read's rise.

**Hints.** The first version used the key's tag as the prefix, and 19 storage tests aborted in RocksDB's assertions. RocksDB 7.8 uses one hint for both the skip list of
cells and that of range deletions. Alone, hints then seemed to add nothing to small memtables (51 us without, 56 with), so they were dropped. That was wrong: in the cluster, inserts
took 23 us with them and 40 without. They came back with a prefix that no range deletion has.

| Not kept | Result |
|---|---|
| A memtable of our own: a hash index, sorted at the flush | Not built. It needs `LookupKey` and `Arena`, which are not in RocksDB's public headers. |
| Linking RocksDB statically, which removes `__tls_get_addr` | 52 us against 56, and 55 against 68. Debian's updates would no longer reach a deployed binary. Its static library has assertions too. |
| Flushes of 128 MiB | Background work fell by a quarter, about 14 us. It applies only to a node with one disk, and doubles the replay after a crash. |
| No LZ4, 16 KiB blocks, 8 files in level 0, or no check of key order | Each within the noise: 53, 53, 50 and 58 us against 56. |
| A filter of our own over all outcomes | Not built. It would save about 20 us in the cluster, but has to be loaded by a scan and rotated as outcomes expire. |

## Log

One synchronous 4 KiB write every millisecond, on an idle machine. Three alternating runs of 2,000 writes, in us. The machine's CPU includes kernel threads.

| Method | p50 | On the caller | Process CPU | Machine CPU |
|---|---|---|---|---|
| `pwrite`, back to back | 142; 157; 133 | All | 52; 55; 52 | 77; 82; 76 |
| `pwrite` | 236; 245; 252 | All | 136; 140; 148 | 183; 193; 197 |
| **`pwrite` on another thread** | 416; 401; 403 | 22 | 244; 233; 240 | 289; 278; 289 |
| io_uring | 353; 286; 330 | 51 | 117; 104; 115 | 252; 214; 241 |
| Linux AIO | 350; 355; 373 | 55 | 115; 119; 117 | 241; 251; 253 |

io_uring would save 80 us of latency and 50 us of CPU a sync; the rest of its apparent gain moves to kernel threads, which the benchmark does not count. It would add 30 us to the
event loop, and need a second path for fault injection and for containers that forbid it. It was not adopted.

The 0.14 ms that the latency target calls a sync holds only back to back. In the cluster at 2,000 tx/s, a member's group waited 70 us for its predecessor, 45 for the thread,
345 for the write, and 45 for the event loop (medians). The device is shared by four logs, and this ext4 has no journal, so a sync also writes the inode.

| Not kept | Commit p50 at 2,000 tx/s with a 4 ms link, ms (steal, cores) | p99 at 6,000 tx/s, ms |
|---|---|---|
| None of them | 5.86 (0.05); 6.41 (0.22); 6.16 (0.20) | 36; 48; 51 |
| The disk thread starts the next group without the event loop (`bfcfcca`) | 5.69 (0.02); 6.16 (0.18); 6.48 (0.30) | 35; 69; 118 |
| And disk threads with a scheduler slice of 0.1 ms | 5.64 (0.04); 5.98 (0.10); 7.37 (0.65) | 44; 67; 76 |
| And `SCHED_IDLE` for flushes and compactions | | 71; 43; 76 |

### Fewer syncs

A sync cannot be made cheap, so there must be fewer. A busy loop already spaced its own syncs by 2 ms, and raising that to 4 or 8 ms changed nothing (733 and 739 us against 724).
The syncs were elsewhere: with all owners in one site, the members' loops are never busy, and they synced every small entry. So the owner now spaces its entries too.
Cluster, 5,000 tx/s, three alternating runs:

| Spacing above 60% busy | CPU, us | Device flushes in a run | p50, ms | p99, ms |
|---|---|---|---|---|
| None | 673; 688; 687 | 38,000 to 61,000 | 6.9; 5.8; 4.2 | 23; 25; 12 |
| Syncs, 2 ms | 684; 671; 676 | 29,000 to 40,000 | 8.1; 6.4; 5.5 | 45; 20; 16 |
| Syncs and entries, 2 ms | 646; 617; 610 | 17,000 to 22,000 | 12.1; 7.0; 5.8 | 43; 21; 15 |
| Syncs and entries, 4 ms | 615; 596; 571 | 11,000 to 13,000 | 15.2; 9.4; 7.5 | 40; 21; 16 |

The owners at 2,000 tx/s were 53 to 58% busy, so a step at 60% would have added milliseconds there. The interval instead grows from 0 at 60% to 4 ms at 80%.

## The run that failed 3.7%

One 30 s run at 16,000 tx/s had failed 3.7% of its transactions, with 2.4 cores of steal. It does not reproduce. The same source with a log line for write stalls, and
that source with the cell cache and small memtables, ran alternately on an otherwise idle 32-core virtual machine:

```sh
bench/run.py twinstore --rounds 1 --step-s 10 --measure fixed --start-rate 16000 --fixed-rate 16000 --lab-arguments \
  '--nodes-per-site 10 --volumes 10 --disks-per-node 1 --cache-mib 256 --write-buffer-mib 256 --log-retention-mib 4096'
```

| | Failed | Write stalls | p50, ms | p99, ms | p99 of the 10 s before, ms | Steal, cores |
|---|---|---|---|---|---|---|
| `fdb316e` | 0; 0; 0 | 0; 0; 0 | 14.6; 12.6; 13.0 | 39; 25; 25 | 52; 61; 60 | 0.25; 0.02; 0.02 |
| With both changes | 0; 0; 0 | 0; 0; 0 | 11.7; 10.2; 9.7 | 23; 19; 17 | 35; 26; 36 | 0.22; 0.04; 0.01 |

A node stores about 110 MB in such a run, which is two flushes, and RocksDB slows writes at 20 files in level 0. Compaction therefore cannot have been the cause, and the steal remains.
The generator counts an arrival as failed once 250 ms of arrivals are in progress, so one event loop that loses its core for that long is enough.
The cluster with 2 million keys showed the same by accident: at 4,000 tx/s, `fdb316e` failed nothing with 0.07 cores of steal, and 43% with 2.4. Stalls did occur on a machine with several runnable compilers per core,
where flushes and compactions get little time because of their lower priority.

## More data than the cache

With 2 million keys on two owners, each holds 330 MB behind a cache of 256 MiB. At 4,000 tx/s the newer build of [the result](#result) took 892 and 936 us, with p99 at 199 and 171 ms; `fdb316e` took 972 us, with 166 ms.
At 6,000 tx/s the newer build failed 4.4% over 100 s, without steal or a write stall. Reads were 30% of its profile: a miss searches RocksDB once on the event loop, wakes a thread, and searches again.

| Not kept | Result |
|---|---|
| Cells at high priority in the cache, above data blocks | Inconclusive: every run had over a core of steal. |
| Reading the page cache from the event loop with `RWF_NOWAIT` | Not built. A `Get` that may do I/O can wait for the mutex of a thread that is opening a table on a hung disk. |
| One thread for all reads while they are fast | Not tried. It should save most of the wake-ups, which are a third of the cost. |

## Hard disks

Uncached reads at 2,000 tx/s on 192 modelled hard disks had failed up to 6%. Each disk's operations were counted in a run without failures:

| A second, at 2,000 tx/s | Mean | Busiest disk |
|---|---|---|
| Reads | 31 | 35 |
| Log syncs | 64 | 68 |
| Reads and syncs of flushes, compactions and segments | 4 | 12 |

The model serves 125. A disk's share of the reads is 31 records a second, so each costs one device read, and outcome reads cost none. The log fills most of the remaining time, and its groups
grow as that shrinks. The latency is therefore the device's.

The failures are the generator's limit of 250 ms, on a machine with little CPU to spare. The first run suggested that the cell cache had removed them, but the alternating runs show that steal decides.

| Build | Failed in two steps at 2,000 tx/s | p50, ms | Steal, cores |
|---|---|---|---|
| `2559c87` | 0; 0 | 77; 75 | 0.01; 0.01 |
| `fdb316e` | 4.4%; 3.1% | 195; 213 | 0.44; 0.38 |
| `2559c87` | 5.3%; 0.6% | 232; 171 | 0.70; 0.55 |
| `fdb316e` | 3.4%; 0.7% | 202; 133 | 0.28; 0.09 |

## Result

`fdb316e` alternated with `a3d6ba3` plus the hints, the counters and the spacing. The newer build also has the leaner commit path of [throughput.md](../measurements/throughput.md).

| Cluster | `fdb316e` | Newer |
|---|---|---|
| 5,000 tx/s: CPU, us | 746; 711; 741 | 599; 574; 586 |
| p99, ms | 83; 58; 24 | 15; 14; 15 |
| 2,000 tx/s with a 4 ms link: CPU, us | 1,467; 1,568; 1,600 | 1,252; 1,397; 1,425 |
| Commit p50, ms | 5.58; 5.81; 6.04 | 5.26; 5.69; 5.81 |
| Commit p99, ms | 10.0; 10.9; 10.7 | 8.2; 9.7; 9.7 |

One more run of the newer build, under `perf` and with 0.76 cores of steal, failed 0.5% of its transactions. In that profile the cells took about 115 us instead of 242: reads 34, writes with the cell cache 42,
flushes 18 and compactions 18. The log took about 105 us, no less than before, because the owners were no longer busy enough to space their entries. **Storage fell from about 390 us to about 250; a third is missed.**

One run of `baa9637` held 5,000 tx/s for 300 s, with the default cache and write buffer and about 30 flushes a node. Nothing failed and no write stalled. Its last 225 s took 678 us a transaction, with p99 at 62 ms and 0.19 cores
of steal, so the short runs above understate the lasting cost, or the host was busier. The spacing was not measured on 32 cores.

Photo puts and gets and tagged scans (`bench/paths.py`, three alternating rounds with up to 1.5 cores of steal) showed no change beyond their noise.

## With commit logs

Four copies on 4 nodes with 2 disks each, at 4,000 tx/s, on a machine with a load of 40 to 100. Microseconds a transaction from `perf`, in one run with both commit logs and shared syncs.

| Part | us | |
|---|---|---|
| Whole transaction | 824 | 458 in a run whose loops were saturated, and so batched more |
| Log writes, and their share of the event loop | 110 | Mostly the four syncs of the commit log, in the kernel |
| Disk threads: switches and copies | 37 | |
| Reads on the event loop | 31 | Over half for outcomes that do not exist |
| Applying 28 cells: decoding, buffer, batch, cell cache | 37 | |
| Memtables, flushes, compactions | 39 | 1.4 us a cell |
| Reclamation, probes, verification | 1.5 | |

**Shared syncs.** Each owner's lazy batch caused its own sync on every member. Entries of volumes now wait until 40 ms after the disk's previous sync, or join a commit log's. Their frames hold
512 KiB at most, and a commit log's entries go into the next frame whatever waits. With 8 nodes of 6 disks at 1,000 tx/s, in three alternating runs of 10 s:

| | Log writes, hand-offs and completions, us | The rest of the event loops, us |
|---|---|---|
| A sync for each batch | 545; 505; 669 | 1,673; 1,648; 1,852 |
| Shared | 414; 338; 460 | 1,647; 1,293; 1,933 |

**A filter of outcomes.** The filter that was rejected above became simple once large values needed one too. Reads on the event loop fell from 27.5, 27.0 and 24.5 us to 11.9, 11.0 and 7.7. The third run with
the filter was saturated and failed 11% of its transactions, which flatters its figure; a run without the filter had failed 6% under a similar load of the machine.

**Not done.** The remaining 76 us for cells are spread over a dozen functions, none above 6 us. Members could skip the memtables by ingesting sorted batches, but each batch would be a table. The syncs of commit logs
fall only if commits wait for each other. Storage is still about 230 us of the 730 to 820.
