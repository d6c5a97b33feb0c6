# Priority in the event loop, and admission by windows

This replaces the controller of [admission-control.md](admission-control.md), whose section on handshakes still holds.

## Problem

The event loop was one FIFO, so counters were protected only by keeping other work out. That was decided by fixed delay targets of 3 and 4 ms,
which lie inside the jitter of a shared machine. With the lab on 2 cores, 0ede9cc gave (`bench/background_work.py`, one run):

| Beside | Backup | Import | Batch renewals |
|---|---|---|---|
| 2 tx/s | 57% of the idle rate | 35% | 65% |
| 200 tx/s | 49% | 14% | 41% |

It also failed the other way: four batch clients that uploaded 8 MiB values over 100 Mb/s failed 271 of 3,113 counters.

**The machine.** Every figure here comes from one 32-core virtual machine that other builds and labs shared, at a load average of 20 to 135
that changed within a run. Counts are meaningful. Rates and latencies are good to a factor of about 2.

## Requests beyond a node's resources

| Fault | Cause | Change |
|---|---|---|
| Idle connections failed every disk | One pool of descriptors | The limit is divided among peers, tables and clients at the start |
| A burst of connections was reset | A connection was dropped after waiting 3 s for its handshake | It waits as long as its client does |
| Unread replies locked out small commits | They counted against the request buffers, without a bound | One budget, reserved before decoding, reading and encoding |
| 14 MiB of unknown fields were accepted | Only top-level fields were counted | Nested fields and groups count; unknown ones are discarded |

The first eviction rule closed any connection that was silent for 2 s. A Python client that opened 2,000 at once took longer than that to send its
first ClientHello, and lost 197 and 301 of them. `TCP_DEFER_ACCEPT` now keeps silent connections in the kernel, and a started handshake is never evicted.

One office then sent 64 large requests at a time at counter priority, beside 1,175 ordinary transactions, under `RLIMIT_DATA` of 3 GiB. One run each:

| Flood | With the memory budget: failed, p99 | With the scheduler and windows too | Peak memory, MiB |
|---|---|---|---|
| `Get` of 10,000 keys | 0, 792 ms | 0, 532 ms | 127, 120 |
| `Get` of 8 MiB | 0, 1,057 ms, and evictions | 0, 173 ms | 632, 466 |
| 10,000 mutations | 92 | 0, 910 ms | 427, 268 |
| 8 MiB puts | 583 | 0, 929 ms | 899, 408 |
| `GetStatus` | 0, 21 ms | not run | 112 |

A limit on the count of requests cannot be fair when they differ 1,000-fold in cost, so large counter requests got windows as well.

## The signal

| Option | Verdict |
|---|---|
| Queueing delay against a fixed target | The fault itself |
| Counter latency as a ratio to its baseline | On paper: two transactions a second would stop a backup to save each other 10 ms |
| **Counters in progress, against rate times baseline latency** | Weighs the delay by how many suffer it, and reacts to a stall before any request ends |

The window's growth is linear in the signal, so noise with the baseline's mean cancels and needs no filter.

- A light-traffic allowance of 16 extra requests was 140% of the baseline in the `overload` outage, where p99 was 2.5 times normal. It is now 8. That run is the only comparison.
- At 2 tx/s, an allowance in requests alone permitted seconds: batch work gave counters a p50 of 211 ms. With a bound of 50 ms, and the lower target latency, it was 35 ms on all cores.
- With a time constant of 2 s, the baseline after a reroute stopped rising as soon as batch work resumed, just short of the new latency. The simulator refused 32 of 800 batch calls; with 400 ms, none.
  A slow upward drift would also have cured that, but absorbs real harm without bound. Pausing all background work periodically, like BBR's ProbeRTT, was not built.

## The windows

- With independent windows, reads kept running while 30 to 50 commits per node waited for compactions, and 320 of 369 renewals were refused after their read. Reads now yield to waiting commits.
- At the minimum share, 1 of 332 renewals completed in order of arrival: the read started with too little time for its commit. Newest first completed 49 of 369, on a less loaded machine.
- Expiry was checked only every 50 ms, and the simulator found requests with shorter deadlines unanswered.
- With admission off, batch work on an idle cluster completed 11 renewals a second against 43 with the latency limit.
- With admission off on 2 cores, backup, import and batch work reached 70, 65 and 76% of their idle rate beside 200 tx/s. The counters need the rest, so 80% is out of reach there.

## Large writes on a slow link

An 8 MiB commit holds a 100 Mb/s link for 0.7 s in each of up to three steps, and counters wait behind it in the same log and connection. Windows per node cannot prevent four
nodes from starting one each, so the nodes take turns. Failed counters, at 100 tx/s:

| Variant | Failed | p99 |
|---|---|---|
| 0ede9cc | 271 of 3,113 | |
| Turns, logged prepares | 0 of 2,709 | 1.5 s |
| Turns, commit log | 11 of 2,691; 11 of 3,023 | 2.4 s; 2.1 s |
| The latency limit from means instead of the latest request, and no hedges below counter priority | 0 of 3,348, twice | 1.0 s |

The clients had hedged the uploads. A duplicate was answered in 8 ms from its stored outcome, which raised the latency limit, and the next upload skipped its turn.
The two changes were not measured apart. Staging large values outside the commit log would remove the wait itself, and was not built.

## The counter limit

The limit began at 1.25 times the backlog, so a node that the host paused for half a second refused counters that it would have served in time.
It now begins at 1 s of work at the recent peak rate. With 2 s, the backlog at the start of a surge could outlast the clients' timeouts; the unit test's pause was shortened from 700 to 500 ms with that choice.

Goodput in `retry-storm --scenario cpu --phase-duration 6`, with four nodes on one core. No run passed. The generator was often starved: one storm phase of 9 s took 24 s.
The runs of 0ede9cc were simultaneous, on other cores.

| Variant | Surge | Storm | 0ede9cc: surge | Storm |
|---|---|---|---|---|
| From 2 s | 77% | 15% | 98% | 11% |
| **From 1 s** | 6% | 49% | 77% | 26% |
| The same | 79%; 84% | 74%; 95% from one address | | |
| The same, and refusing requests with little time left while overloaded | 96%; 67% | 6%; 12% from one address | | |

The last variant showed no gain and was dropped. **The surge may have regressed:** 0ede9cc had under 10 silent timeouts in it, and these builds 288 to 1,843, or 19,988 when the generator stalled.
The errors suggest that requests wait for a connection in their client and then miss their deadline in the node. 0ede9cc shrank its limit faster, and down to 100 ms of work. This needs a quiet machine.

## A busy survivor

`overload --scenario cpu`, beside 0ede9cc on other cores at the same time. Counter p99 in ms for normal load, outage and rebuild:

| Variant | This build | 0ede9cc |
|---|---|---|
| Before the changes below | 18, 109, and 7% refused | 39, 47, 95 |
| The same, with a stall under normal load | Failures, 180, and 7% refused | 724, 168, 143 |
| After | 445, 858, 161 | 131, 593, 357 |
| After | 61, 120, 70 | 67, 85, 118 |
| After, without a run beside it | 166, 60, 191; 34, **630**, 45 | |

In the last four runs no counter failed or got a busy reply, and 26 to 96% of the batch work completed in the outage. Three met the bound of twice the normal p99, two of them because that was high.
One run of `--scenario disk --phase-duration 6` failed: it measured a capacity of 405 tx/s, and the cluster then served the whole overload without shedding.

A trace showed a limit cycle. The windows fell to their minimum, the baseline learned the backlog that was still draining (6 to 8 ms against about 3), and they reopened.
Reports ran while batch reads waited, and the full cores sent 296 Mb/s to the returning site, against 87 with 0ede9cc. Three changes followed, not measured apart: the baseline waits 300 ms before it learns,
each window yields to the queues before it, and repairs yield while batch work is at its minimum.

## Beside light traffic

`bench/background_work.py backup import batch --duration-s 6`, three runs of each build at the same time, on all cores. The share of the idle rate at 2 and at 200 tx/s:

| Job | 0ede9cc | Now | Counter p99 at 200 tx/s: 0ede9cc | Now |
|---|---|---|---|---|
| Backup | 41 to 62%; 51 to 77% | 81 to 104%; 102 to 132% | 13 to 20 ms | 11 to 37 ms |
| Import | 21 to 30%; 57 to 84% | 80 to 112%; 72 to 94% | 18 to 26 ms | 123 to 168 ms |
| Batch renewals | 26 to 49%; 28 to 65% | 60 to 104%; 63 to 113% | 48 to 73 ms | 84 to 158 ms |

The idle backup itself slowed, from between 91 and 139 a minute to between 60 and 74. Admission explains a tenth: 0.79 s against 0.71 s with it off, in four alternating runs. The rest was not traced.

When the link's round trip rose from 4 to 60 ms beside 100 tx/s, 0ede9cc refused 150 of 350 batch jobs and reports, and this build none. It also completed all of them through a site loss, a link cut and a hung disk.

## The simulated link

The simulator's link was one unbounded FIFO, in which heartbeats waited behind all data, so a 300 ms burst evicted a site. TCP keeps what exceeds the link's buffer at the sender.
The shedding tests therefore bound that wait at 100 ms, like the lab's link. Other tests keep the unbounded queue.

## CPU of the client path

Shares of one event loop at 1,500 tx/s on 6 nodes, from `perf` with frame pointers, with protobuf bodies:

| Part | Share |
|---|---|
| Transactions, replication and RocksDB reads | 30% |
| `send`, including delivery over loopback | 14% |
| `epoll_wait`, `recv`, wake-ups and preemption | 17% |
| HTTP and RPC | 3.7% |
| Peer message codec | 3.4% |
| TLS | 3.1% or more |
| The loop itself; `epoll_ctl`, which Asio calls for each wait | 4.5%; 1.4% |
| Admission | 0.3% |
| Stacks without frame pointers: the allocator, libcrypto, `memmove` | 22% |

No part of this path can halve the CPU of a transaction, so nothing was changed. The number of peer messages is what costs.

## The rules in release 0.3.0

[docs/admission.md](../../docs/admission.md) summarizes these rules. The constants and exceptions are kept here.

### Priority inside a node

| Rank in the event loop | Work |
|---|---|
| 1 | Timers, heartbeats and leases. A long turn pauses for them every 2 ms. |
| 2 | Counter requests, and the messages of every commit, since a counter may wait for its locks |
| 3 | The start of batch and report requests, their reads and scans on every node, and the transfer of bodies over 1 MiB |

Rank 3 runs in slices of 200 us when nothing else is ready, and gets at least a ninth of a busy loop. Within it, and in each
disk's queues, batch work goes before reports, repair and scrubbing, but delays them by at most 0.5 s.
A worker thread decodes and encodes messages over 64 KiB. Flushes and compactions run at a low OS priority.

### Windows

A request's **cost** is one unit for each key, record or volume that it touches, and one for each 2 KiB of its body and reply.
A counter request of under 512 units needs a [counter window](../../docs/admission.md#counters). For every other request, each node has a window for the
reads and one for the writes of each class. The request waits for at most a quarter of its timeout, among at most 256 others, and is then refused.

A window is the lower of two limits on the cost in progress:

| Limit | Rule |
|---|---|
| Latency | What would finish in 300 ms, judging by recent requests |
| Pressure | It grows while the pressure is below 1 and shrinks above, by up to a factor of 2 in 100 ms. A larger request runs alone, and a pause follows it. |

**Pressure** compares the counter requests in progress in the whole cluster with the number that their baseline latency
predicts. The baseline is measured whenever all windows have been idle or near their minimum for 300 ms. Jitter, CPU steal and a longer route
therefore become part of it within a few seconds, and do not count as load.

| Class | Pressure is 1 when the counters' mean latency has risen by | Under light traffic, by |
|---|---|---|
| `counter`, from 512 units | 100% | 16 more requests in progress, at most 100 ms |
| `batch` | 50% | 8, at most 50 ms |
| `report` | 37.5% | 6, at most 37.5 ms |

- **Minimum share.** Under any pressure, each window has a request in progress 5% of the time, and takes the newest first. While any node refuses counters, no window starts anything. Batch work and reports also stop while counters wait for their windows or for a busy event loop, and for 1 s after any busy reply to a counter's read or search.
- Requests that need a volume whose owner cannot serve have a window of their own, and add no pressure.
- A commit that has run for 300 ms, and needs a volume whose log has committed nothing for 0.5 s, leaves its window, unless the link had a backlog or a disk stalled in the last 0.5 s. While it waits, its node refuses the other commits that need a window and that volume.
- Writes also yield while compactions on any disk are 60% of the way to a stall. Reports then yield to batch work only if there are counters.
- A window also yields while a request has waited 300 ms in one before it. The order is by class, and writes before reads.
- During a [repair](../../docs/rebuild.md) of over 1 s, a node's batch work and reports cost no more per second than each repairing node receives. Their reads are exempt while the link limits the repair.
- A batch or report commit of 512 units or more that exceeds the latency limit needs the cluster's **turn**, which one node holds at a time.
  Asking takes two heartbeat intervals. On a link that needs a second for one such commit, counters thus wait behind one of them at most.

### New connections

A TLS handshake costs more than the request that follows, and before it a node knows only the source address. Up to two threads compute the key exchanges and signatures.

| Source | Handshakes |
|---|---|
| Keeps its connections open, or opens less than half of an equal share | First, in order of arrival. At most 100 a second while the node is saturated or refuses counters, or while they wait in a surge; down to 20 if other threads take its CPU. |
| Keeps reconnecting | By a rank that all nodes compute alike from the address and the clock, so that some sources complete whole transactions. Every source has every rank once in 2 minutes. At most 20 a second while counters queue. |

A connection waits for its handshake as long as its client does, and one that its client has closed costs no cryptography. When half of
the [connection limit](../../docs/deployment.md#http-limits) is waiting, further ones wait in the kernel, or replace those of a source that keeps abandoning its connections.

### The estimate of a disk's load after a failover

| Input | Source |
|---|---|
| Speed | Every 2 s, direct reads of 4 and 128 KiB from the disk's `reserve` file; the medians of the last five. |
| Reads taken over | The other site's counter reads that miss its nodes' caches, averaged over 5 s. They are charged one at a time, without a page cache. |
| Present load | The disk's own counter reads, and twice the bytes that counters log. The writes count for at most 80%. |
