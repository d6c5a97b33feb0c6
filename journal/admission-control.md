# Admission control

## Problem

The first controller was written without measurement. It used the highest delay sample of any queue in the cluster. In the
failover drill a 600 KB photo on the link, or a descheduled process, was enough to refuse 4% of counters at 2,000 tx/s, and to
starve reports.

## Prior art

| Source | Taken | Left |
|---|---|---|
| CoDel, with adaptive LIFO | The minimum over a window separates a burst from a standing queue. Newest first under a backlog. | LIFO is only for handshakes; admitted work keeps its order. |
| CockroachDB | Token budgets, charged by an estimate and corrected afterwards. | Queueing without early refusal. |
| DAGOR | 20 ms of queueing as the sign of overload. | Shedding whole users by hash; see the storm below. |
| FoundationDB | Batch work slows first, with an explicit error. | A central rate keeper. |

## Method

One AMD EPYC virtual machine with 8 cores; 4 nodes, each pinned to one core, with 2 modelled disks; a 2,000 Mb/s link with
a 2 ms round trip. Every row is **one run**, not alternated, and capacity moved between 2,380 and 2,780 tx/s from run to run.
Small differences mean nothing. Rows that name several changes do not show what each gains alone.

## Site failure, CPU-bound

Counters at 0.6 of one site's capacity, batch work and reports at 0.3 each.

| Variant | Counter p99: normal, outage | Counters refused: outage, rebuild | Batch per s: normal, outage |
|---|---|---|---|
| 1. Standing delay over 150 ms and 1 s; the limit is at least 100 ms of work | 327 ms, failures | 1,001, 541 | 0, 0 |
| 2. Congestion timed by the clock; write buffers of 16 MiB | failures, 376 ms | 0, 109 (302 in the normal phase) | 0.8, 0.2 |
| 3. Flush and compaction at nice 5 and 10; budgets charged in advance; limiting starts above 300 ms | 142, 215 ms | 0, 0 | 5.3, 1.8 |
| 3, with 0.4 for each class | 152, 245 ms | 0, 0 | 9.0, 6.1 |

- Samples were counted, but timers run late under overload, so a window of 20 samples lasted far longer than 1 s.
- Without admission control, one site's p50 stayed below 4 ms up to 2,000 tx/s, but p99 went from 27 ms at 1,000 to 260 ms.
  The loop's own CPU share fell whenever its delay rose, so other threads were taking the core. Hence the niceness.
- A read's cost is known from its reply. Charged afterwards, 20 to 30 batch reads and reports started in one second, and delays
  reached 160 to 190 ms. Each request is now charged its class's mean on entry.
- One or two retries per run had 50 ms left, were admitted, and timed out. They are now refused.
- After variant 2 the counter load was lowered to 0.4, because counters alone nearly fill the core at 0.6. Variant 3 passed at
  0.6, so the drill keeps that.
- The drill passed its latency promise against an infinite baseline in variant 2. It now requires a finite one.

## Site failure, disk-bound

At 6 MB/s with 32 MiB log segments, capacity measured 101 tx/s; with 12 MB/s and 100 MB preloaded, nothing succeeded
during calibration. The cause was not established; the compaction backlog of the preload is the likely one. With 50 MB it
measured 2,030 tx/s. At 0.4 of that, p99 was 101 ms normally and 116 ms in the outage.

One 256 KiB background write takes 21 ms on such a disk, so the disk delay is always 20 to 40 ms. Two things follow.
Batch work and reports stay at their minimum rate even in the normal phase: a fixed target of 4 ms does not suit slow disks,
and this is not solved. And the backlog of the failover looked like overload, so 9 counters were refused. Both conditions must
now hold for a whole second.

## Counters at 3 times capacity

Goodput against capacity, in tx/s. The storm's capacity is that of clients that reconnect for each request.

| Variant | Surge | Storm | Flood: failures of other offices |
|---|---|---|---|
| 1. Handshakes in arrival order | 1,232 of 2,975 | 18 of 899 | 5.7% |
| 2. Newest handshake first; limit cut at once to 300 ms of work; commits get twice the room; generator on its own cores | 3,373 of 3,554 | 96 of 1,345 | 15% |
| 3. Any handshake backlog gets a tenth of a busy loop | 1,984 of 3,216 | 17 of 885 | 0 |

Variant 3 stopped the flood, whose cost is in handshakes, but broke the surge. Well-behaved clients could not grow their pools,
so the queue moved there, and the nodes sent only 4 busy replies. The limit now applies only above 1,024 waiting connections.

**The storm is not solved.** A node cannot tell a read from a commit, or one office from another, before the handshake, and the
handshake is most of the cost. In variant 2 the nodes answered about 3,000 requests a second, of which about 100 completed a
transaction: the rest were reads whose commit never got a connection, and duplicates. By calculation, a choice at random
reaches about half of capacity at 3 times the load. The generator's limit of 2,000 connections per thread also drops commits, so
the measured figure is not the server's alone. Not built: handshakes on other cores, and DAGOR's shedding by source address,
which would keep a transaction's requests together.

With that limit (variant 4, the present one) the surge reached 2,641 of 3,140 and the storm 20 of 910, and the flood caused no
failure. Disk-bound: 2,900 of 2,036, 15 of 1,036, and no failure. So 256 transactions in flight do not saturate slow disks.

## The laws compared

CPU-bound, with the full 170% offered in every phase, including the one before the failure.

| `control.admission` | Counters that succeeded in the outage | Counter p50 | Batch per s |
|---|---|---|---|
| `rate` (variant 3) | 28,895 of 28,895 | 35 ms | 1.8 |
| `threshold` | 31,735 of 32,057 | 231 ms | 2.4 |
| `off` | 0 of 33,101 | none succeeded | 0 |

`threshold` admits every request that arrives while the delay is low, and their cost appears only later. `rate` is the default.

`off` collapsed before North failed, which showed that the drill's baseline was itself an overload. The baseline now runs at
1/1.7 of the load. Against it, `rate` had a p99 of 88 ms normally and 145 ms in the outage. One batch renewal was admitted and
then ended with an unknown outcome, which fails the drill. Earlier runs had 0 to 2 such requests. Disk-bound, p99 was
107 ms normally, 178 ms in the outage and 250 ms in the rebuild, which also fails. `off` had 99 ms normally, and 0 of 29,315
succeeded in the outage.

## Idle throughput

With no counter for 2 s the budgets do not apply. No batch request was refused in that state, yet batch work reached 40.6 of the
calibrated 50.2 per second, and reports 37.4 of 50.0 with 19 busy replies. The drill's cluster holds more data by then than the
calibration's did; whether that is the cause was not tested. `deferred-work --scenario disk` has not been run.
