# Throughput

The goal is twice the rate of PostgreSQL with a synchronous standby, on the same cores. It is just met with two copies, and missed with four; the current figures are in
[performance-0.1.md](performance-0.1.md). The transaction reads 3 records and writes 6 of 300 bytes, with two copies.

## Roofline

| Per transaction | Twinstore | PostgreSQL |
|---|---|---|
| Client round trips | 2 | 2 |
| Messages between servers | 36: 6 for reads, and per written volume a prepare, append, acknowledgement, vote and decision | A share of one WAL stream |
| Log appends | 12, on as many disks | 2, on two files |
| Index updates | 14 RocksDB puts, and 4 gets | 12 heap updates, and 9 index look-ups |
| Sequential hops | about 11 | about 6 |

Measured costs on these virtual machines: a socket write takes 12 us of CPU at both ends whatever it carries, and 1.2 us per message
when 16 share it. An HTTP call takes 21 to 27 us. RocksDB takes 56 us per six puts. With perfect batching that is 43 + 50 + 130, or
about 220 us, before any protocol logic. PostgreSQL takes 640 to 750 us, so the goal of half its CPU leaves about 120 us for the logic. Without
batching the messages alone take 430 us. The one shared device does 8,000 to 25,000 syncs a second.

Batching is the difficulty. Six independent keys make the traffic all-to-all, so with 14 nodes a turn of the event loop has about one message per
peer until the loop is saturated. CPU per transaction therefore falls with load: 3,900 us at 2,500 tx/s, 1,400 at 10,000 and 730 at 18,000.

A profile at saturation (4 nodes, 864 us): kernel 37%, a third of it page faults; Twinstore 22%; RocksDB 11%; libc 10%; TLS 6%; allocator 5%;
protobuf 4%. No function of ours exceeded 2%. Halving that needs another design, such as fewer and multi-threaded nodes, not tuning.

## What was tried

Runs lasted 4 to 8 s on virtual machines with other tenants, and they are noisy. "8 cores" is 4 nodes on 5 cores; "32 cores" is 12 to 16 nodes on 20.

| Change | Measurement | Kept |
|---|---|---|
| Buffer cells in a hash table, and sort them on the disk thread | 8 cores, saturated: 1,027 and 857 us before; 945 and 840 after | Yes. The ordered map had 7% of the profile. |
| Huge pages in the allocator | The same: 945 and 840 us before; 805 and 778 after | Yes |
| Spread the volumes' checkpoints and cleanups over time | 8 cores, 2,000 tx/s, p99: 31, 22, 26 ms before; 19, 21, 26 after | Yes. It removed a 5 to 10 ms stall each second, but the p99 gain is within the noise. |
| Let a busy loop sleep up to 1 ms between turns (commit c790933) | 8 cores, 2,000 tx/s: 4% less CPU, and p50 from 7 to 10 ms. No gain at 4,500. 32 cores: 8% less CPU. | No |
| Run flushes and compactions at a lower CPU priority | 8 cores, 4,000 tx/s, p99: 106, 45, 43 ms before; 120, 52, 39 after | Not on this evidence. The overload drills later adopted it ([admission-control.md](../decisions/admission-control.md)). |
| Memtables of 16 MB instead of 64 | The same: 83, 136, 48 ms | No |
| Pause while filling a log segment with zeros | 32 cores, 10,000 tx/s: p50 74 ms before, 46 after, p99 379; one run each | No |
| Reuse trimmed log segments | 32 cores, 14,000 tx/s: the device wrote 2.3 GB instead of 3.4. p99 238 ms against 142, so no gain alone; one run each. | Yes |
| Sync a very busy log at most every 2 ms | The same: 44% fewer device writes and 8% less CPU, with p99 146 ms against 142. With segment reuse too, 38 ms. At 4 ms, 90 ms. One run each. | Yes |
| Send each entry across the link once | Four copies, registry workload: 88 and 79 Mb/s before; 54 and 51 after, on other topologies | Yes |

## The wrong guess

The first 32-core result was 3,000 tx/s against PostgreSQL's 17,500, with the event loops saturated, so the first four changes went after CPU. But the loops
are saturated at any rate: they trade idle time for smaller batches. Moving the files to memory showed the real limit. At 10,000 tx/s, p99 fell from
unbounded to 13.5 ms with the same CPU, and 16,000 tx/s had a p99 of 25 ms. We concluded that the tail came from 12 logs, their zero fills and RocksDB's flushes queueing
on one device. That was the second wrong guess; see [the stalls](#finding-the-stalls).

## Finding the stalls

Every transaction touches most nodes, so the slowest event loop sets the latency. Profiles of the whole machine had hidden that. Three cheap probes found
three causes: each loop's CPU share, a line for every disk operation or loop turn over 12 or 25 ms, and sampling `/proc/PID/wchan`. The runs below are single, with
14 nodes on 20 cores, a million keys and 3 s steps.

| Cause | Evidence | Change | Effect |
|---|---|---|---|
| Uneven ownership | Loops were 30% to 100% busy. Placement balanced copies per disk, but a node owned 0 to 2 of the 14 volumes. | Ties go to the node with the fewest copies and owners. | Loops within 3 points. On tmpfs, p99 at 20,000, 24,000 and 28,000 tx/s: 250 ms, 559 ms and infinite before; 20, 48 and 34 ms after. No gain on the disk, and none with 4 volumes a node. |
| Disk interrupts | No disk operation was slow. Instead about one loop at a time had turns of 50 to 300 ms while on a CPU, only with real syncs. The device's one queue interrupts one core, 30,000 times a second. | The benchmark gives that core to the link, for every system. | p99 at 14,000 and 18,000 tx/s: 207 to 511 ms and 559 ms or more before; 29 and 40 ms after. |
| The same | Syncing every 2 ms at most halves the interrupts. The trigger, 6,000 records a second, did not fire because entries batch too. | Syncs are spaced while the loop is over 60% busy. | With servers on the interrupt core and forced spacing, p99 at 10,000 tx/s: 144 to 293 ms before; 26 to 31 after. Off that core, at 14,000 and 18,000: 29 and 40 ms before; 22 and 34 after. |
| Descriptor table | Loops slept 20 to 60 ms in `synchronize_rcu`. A slow moment opens connections, and Linux waits for a grace period whenever a threaded process doubles its table. | The table grows at start, in generators too. | Not measured alone. |

Smaller changes:

| Change | Measurement | Kept |
|---|---|---|
| Retained decisions in a vector and in packed columns, with rarer checkpoints on a busy volume | 10 cores, saturated: 678 us before, 660 after. On 32 cores with 4 volumes a node: p99 at 24,000 tx/s 209 ms before, 73 after, and no change at other rates. | Yes. The tree had 3.5% of the profile, and each megabyte of cells rewrote a header of about that size. |
| Wait for each megabyte of a flush to reach the device | 14 writers with `O_DSYNC` beside 220 MB/s of buffered files: the slowest write took 75 ms without waiting, 16 with it, and 7 with pacing. In the cluster: no clear gain. | Yes |
| Also sleep three times as long as each background write took | p99 at 22,000 tx/s: 163 and 73 ms before, 112 and 46 after, but steal fell from 1.6 to 0.4 cores. | No; it would slow imports. |
| Memtable sizes that differ by up to a third | All 14 nodes flushed within one step, which had the worst p99 of each run. Not measured alone. | Yes |
| Memtables of 24 MB | More compaction: p99 224 ms at 22,000 tx/s. | No |

With the loops saturated, the remaining CPU divides as follows: RocksDB 30% (memtable inserts 13, flushes and compactions 11, reads 7), sockets 14%, TLS 8%, and protocol
logic with its allocations and protobuf about 40%, in which no function has more than 3.5%.

## Fewer objects per transaction

An event loop that owns data is always busy at these rates: it spends its spare time on smaller batches. So CPU per transaction at a fixed rate does not show a gain, and latency does.
At 22,000 tx/s with 10 owners, a quarter of their time was `send`, 12% TLS, 10% RocksDB reads and 10% the allocator and protobuf. The profile was flat, and its leaves were cache misses.

Three alternating runs each, on 20 of 32 cores with a million keys, unless stated:

| Change | Measurement | Kept |
|---|---|---|
| A prepare's records as one byte string, framed commands, and a digest algorithm that is looked up once (`695267c`) | p50 at 22,000 tx/s: 17.7, 17.7, 18.8 ms before; 14.5, 13.8, 14.9 after. p99: 33, 30, 32; then 27, 23, 27. | Yes |
| ThinLTO, `-O3`, `-fno-plt` and static protobuf | p50 from the last row to 13.3, 13.0, 14.8 ms; p99 29, 23, 34. | No; about 5% of latency, for bitcode in the installed libraries and slower links. |
| Poll etcd's status every 250 ms while its leader is settled | Five idle members used 0.18 to 0.24 cores each before. Not measured alone. | Yes |
| jemalloc in the generator | glibc's allocator had 15% of its profile. Not measured alone. | Yes, for every system |
| These, and the cell cache and merged flushes of [storage-throughput.md](../decisions/storage-throughput.md) (`bc27ce7`) | Highest rate in 2 s steps: 24,439, 27,912, 12,735 tx/s before; 35,215, 37,340, 22,278 after. The third round was slow for both, without steal. | |
| The owner applies its prepares without parsing them, and 32 connections per generator thread and node instead of 96 (`8afe915`) | 23,473, 35,125, 37,317 before; 23,473, 35,179, 32,684 after. **No gain shown.** The first round lost 4 cores to steal. Parsing had 3% of the profile. | Yes |

The number of processes matters more than any of these. With more event loops than the cores can run at once, each hop waits for the scheduler.

| Nodes per site | Owners | Highest rate, three runs |
|---|---|---|
| 10 | North | 35,215; 37,340; 22,278 |
| 13 | North | 14,958; 35,215; 14,013 |
| 16 | North | 10,084; 5,225; 6,347 |
| 6 | Both sites | -; 37,230; 32,597 |
| 7 | Both sites | -; 40,271; 30,623 |
| 8 | Both sites | -; 35,177; 25,272 |

A dash is a run that steal ruined.

[hot-keys.md](../decisions/hot-keys.md) covers Zipf keys.

The 2 ms spacing of syncs in the earlier tables has since become an interval of up to 4 ms for entries and syncs ([storage-throughput.md](../decisions/storage-throughput.md#fewer-syncs)).
On 32 cores it added about 3.5 ms to p50 and saved 3% of the CPU, without a higher rate.

## The last tenth

With 2 million keys and 4 s steps, `fdb316e` reached 17,120, 22,157 and 23,779 tx/s, and `2e84e63` 30,874, 37,621 and 37,612, alternately. The first round had about one core of steal.
PostgreSQL reached 20,870. Twinstore kept up at 42,900 tx/s, which would be twice that, but with p99 at 84 to 201 ms. So the rest of the gap is in the tail.

At saturation the event loops have two thirds of the profile. Sockets and TLS take 37% of their time, applying entries 10%, and the look-up of the transaction id in RocksDB 5%.
On 8 cores, p99 was 30 ms in runs with little compaction and 55 to 120 ms in the others. A trace of context switches showed why: of the waits over 5 ms, the loops spent 1.2 s preempted,
1.2 s in `epoll_wait` (which includes the wait for a core after a wake-up), and under 0.1 s on RocksDB's locks. We inferred that a core that runs a low-priority compaction does not count as idle, so two loops share another.

Three alternating runs of 15 s at 41,000 tx/s, with 14 nodes on 20 cores and under 0.05 cores of steal. No transaction failed. Commit `65e6ca6` has the variants.

| Variant | p50, ms | p99, ms | Kept |
|---|---|---|---|
| Unchanged | 32, 34, 27 | 140, 98, 56 | |
| Larger jemalloc thread caches; also in the rows below | 25, 31, 25 | 92, 91, 62 | No. The allocator's share fell from 5.6% to 4%, but each of a node's disk threads could hold megabytes. |
| `SCHED_IDLE` for flushes and compactions | 27, 29, 26 | 71, 66, 51 | Not on this evidence, for fear of write stalls. The overload drills then added a lower priority that ends near a stall. |
| Flushes of 128 MiB | 25, 25, 26 | 109, 90, 101 | No |
| A core for each event loop, and 6 for all disk threads | 24, 20, 26 | 46, 38, 54 | Yes, as `--event-loop-cpu` |
| All three, with disk threads on all cores | 27, 21, 29 | 76, 66, 121 | No |

The pinning alone (`2e84e63` against `0b06b40`, which has 21 other commits), at 43,000 tx/s: p50 68, 42 and 37 ms before, and 31, 35 and 34 after; p99 187, 115 and 160, then 87, 176 and 121.
Eight nodes a site were no better. An earlier attempt at this comparison lost 2 to 14 cores to steal, and both commits failed transactions in it.

ThinLTO with `-O3` was measured again as a share of the profile, which noise hardly affects. Our code fell from 21.8% to 20.4%, so it stays off.

## Not tried

- Several event loops per node. Sockets and TLS between the nodes of one machine take about 30% of an owner's time, and shared memory would save most of that. In the registry's topology
  each node has its own machine, so it would save nothing there.
- Sharing a connection among concurrent client calls. It would help only the benchmark, since every counter is a separate client.
- One journal per node, placement that improves batching, and RocksDB built without assertions (Debian's has them).

## Two-commit comparison

Does segment reuse, with spaced syncs, lower p99? `1aa8f8b` is the commit before both. `af2403e` has both, and 16 other commits. They ran alternately on an
otherwise idle 32-core virtual machine, for 6 s each at 14,000 tx/s.

```sh
bench/run.py twinstore --quick --key-count 600000 --measure fixed --start-rate 14000 --fixed-rate 14000 --keyspace state --lab-arguments \
  "--nodes-per-site 7 --disks-per-node 1 --cache-mib 1024 --write-buffer-mib 256 --volumes 14 --log-retention-mib 16 --bypass-link"
```

| Commit | p99, ms | Median | p50, ms | CPU, us | Failed transactions | Steal, cores |
|---|---|---|---|---|---|---|
| `1aa8f8b` | infinite, 311, 156 | 311 | 37.3, 28.5, 20.1 | 1,075, 1,043, 1,037 | 868, 0, 0 | 0.02, 0.59, 0.10 |
| `af2403e` | 407, 158, 175 | 175 | 37.3, 19.4, 21.4 | 1,076, 1,025, 1,035 | 0, 0, 0 | 0.25, 0.10, 0.45 |

**No gain is shown.** The later median lies within the earlier commit's range, and both commits got faster after their first run. The single run with a p99
of 38 ms, and the 8% less CPU, did not reproduce. In three rounds of the rate search, `cbaf0df` kept p99 under 50 ms only up to 3,500 to 4,100 tx/s.

## Against the baseline

`3ce6d93` (tag `baseline`) and `be9f93e` ran alternately under the same, newer harness, with the options of the first row of performance-0.1.md. The searches started at different rates.

| Commit | Highest rate with p99 under 50 ms | CPU, us |
|---|---|---|
| `3ce6d93` | 20,562; 20,561; 20,562 | 776, 761, 771 |
| `be9f93e` | 24,790; 19,064; 23,032 | 637, 826, 685 |

The median rose by 12%, but one run was below the baseline, so the product's own gain is small and not certain. **Nearly all of the rise from 0.18 to 1.1 times PostgreSQL came
from the setup**: servers off the interrupt core, owners in one site, 20 nodes and a longer log retention. A 30 s run at 16,000 tx/s failed 3.7% of its transactions, with 2.4 cores
of steal; whether compaction or the steal caused that is not known.
