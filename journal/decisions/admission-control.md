# Admission control

The windows of [scheduling.md](scheduling.md) have replaced the budgets and delay targets described here.

## Problem

The first controller was written without measurement. It used the highest delay sample of any queue in the cluster. In the
failover drill a 600 KB photo on the link, or a descheduled process, was enough to refuse 4% of counters at 2,000 tx/s, and to
starve reports.

## Prior art

| Source | Taken | Left |
|---|---|---|
| CoDel, with adaptive LIFO | The minimum over a window separates a burst from a standing queue. Newest first under a backlog. | LIFO is only for stale handshakes; admitted work keeps its order. |
| CockroachDB | Token budgets, charged by an estimate and corrected afterwards. | Queueing without early refusal. |
| DAGOR | 20 ms of queueing as the sign of overload. Shedding whole users by a rotating hash, for handshakes. | The same for requests, where a commit can be told from a read. |
| FoundationDB | Batch work slows first, with an explicit error. | A central rate keeper. |

## Method

One AMD EPYC virtual machine with 8 cores; 4 nodes, each pinned to one core, with 2 modelled disks; a 2,000 Mb/s link with
a 2 ms round trip. Every row is **one run**, not alternated, and capacity moved between 2,380 and 2,780 tx/s from run to run.
In the second series of experiments, which starts at "Handshakes", the machines were noisier: one build's capacity ranged from
2,400 to 4,400 tx/s, and one machine lost 40% of its time to other tenants. Small differences mean nothing. Rows that name several changes do not show what each gains alone.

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

One 256 KiB background write takes 21 ms on such a disk, so the disk delay was always 20 to 40 ms, and batch work and reports stayed
at their minimum rate. The backlog of the failover also looked like overload, so 9 counters were refused.
[Slow disks](#slow-disks) has the fix.

## Counters at 3 times capacity

Goodput against capacity, in tx/s. The storm's capacity is that of clients that reconnect for each request.

| Variant | Surge | Storm | Flood: failures of other offices |
|---|---|---|---|
| 1. Handshakes in arrival order | 1,232 of 2,975 | 18 of 899 | 5.7% |
| 2. Newest handshake first; limit cut at once to 300 ms of work; commits get twice the room; generator on its own cores | 3,373 of 3,554 | 96 of 1,345 | 15% |
| 3. Any handshake backlog gets a tenth of a busy loop | 1,984 of 3,216 | 17 of 885 | 0 |

Variant 3 stopped the flood, whose cost is in handshakes, but broke the surge. Well-behaved clients could not grow their pools,
so the queue moved there, and the nodes sent only 4 busy replies. The limit now applies only above 1,024 waiting connections.

With that limit (variant 4) the surge reached 2,641 of 3,140 and the storm 20 of 910. [Handshakes](#handshakes) continues from there.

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

## Handshakes

A node cannot tell a read from a commit, or one office from another, before the handshake, and the handshake is most of the cost. By
calculation, a choice at random completes about half of capacity at 3 times the load. The measured 2% had three more causes, all in
the generator:

- Its four cores were full. 13% of its time went to OpenSSL's global locks and 20% to glibc's allocator. It now has a library context
  per thread, and jemalloc. With one node per core it still saturated, so two nodes now share a core.
- At its connection limit, a finished read released its slot only after the commit had been skipped, so new reads always won.
- All offices shared one address and one connection limit. Each now has its own, as real offices do.

| Variant | Storm: goodput of capacity, tx/s | Flood: others that succeeded |
|---|---|---|
| Before | 26 of 971 | 100% |
| 5. Sources ranked by a rotating hash; the generator saturated | 25 of 1,597 | 72% |
| 6. The cheaper generator, on six cores | 456 of 673 | 66% |
| 7. Sources that keep connections go first; ranked ones wait while over 16 counters queue | 407 of 481, 691 of 887 | 100% |
| 8. Handshakes get half of a turn instead of a fifth | 528 of 896, 383 of 933 | 100%, 99.2% |
| 9. Only light sources get half; the slot fix | 441 of 497, 377 of 533 | 100% |
| 10. Thresholds of 24, 32 and 48 queued counters; light sources limited under overload | 362 of 760, 338 of 599, 250 of 460 | 100%, 100%, 98.9% |
| 11. Threshold 16; a storm's first connections are demoted | 498 of 652 | 100% |
| 11, with threshold 10 | 622 of 836 | 100% |
| 11 again, on two machines | 364 of 445, 409 of 432 | 99% or more |
| 12. The ranks rotate in 120 s instead of 30 s; three machines at the same time | 479 of 417, 591 of 576, 341 of 407 | 99% or more |

A source that reaches the top brings 3 s of waiting transactions, which displace the sources near the cutoff. A slower rotation has fewer such
bursts, and makes a reconnecting office wait longer for its turn. Goodput can exceed the measured capacity because the closed loop sends
duplicate commits too.

Holding and closing 4,500 connections a second takes about a tenth of the nodes' time. In variant 9 a fifth of the answered reads never got their
commit, because the nodes' cutoffs differ and move, and a tenth of the commits were duplicates. Handshake threads and cheaper keys were
not built: on a node limited to one core they raise capacity and the storm alike. Dropping a ranked source's SYNs in the kernel
would save the tenth, and was not tried.

## The start of a surge

After 7 s, goodput in the surge was 95% of capacity. The misses came from its start.

| Variant | Seconds to full goodput | Lowest second, of capacity |
|---|---|---|
| Refusals start after 1 s of congestion. The backlog grew in the clients' pools, and was admitted with stale timeouts. | 7 | 16% |
| The limit stops a growing backlog at once; the client subtracts its own wait from `Connect-Timeout-Ms` | 3 to 5 | 9 to 16% |
| At most 100 handshakes a second while counters are refused. The pools had been dialing thousands of connections that nobody needed. | 1 to 3 | 47% or more |

Stopping the backlog at once also refused 258 counters as a failover's backlog drained. A backlog that began without a queueing delay
is now exempt.

A timeout used to close its connection, so a starved client paid a handshake for each one, and stayed starved. The connection now waits
for the late reply.

## Slow disks

| Problem | Cause | Change | Effect |
|---|---|---|---|
| Counter p50 of 52 ms at any load | Each log write waited for a 256 KiB part | Parts take about twice as long as a small log write | 13 ms at 870 tx/s. A part sized by the wall clock would shrink on a starved CPU, so modelled time is used. |
| The cell backlog reached 14 s, and would have failed the disk at 1 GiB | Nothing slowed the log | Log writes are spaced above 128 MiB | A 165 s closed loop fell from 2,500 to 1,200 tx/s and stayed there. |
| Capacity measured 2,000 to 3,300 tx/s | 15 s of load left 24 to 29 s of flushes and compactions | The calibration counts that time | 1,080 to 1,150 tx/s, which agrees with the long run |
| Report capacity of 0.2 a second | It was measured during those compactions, and each 4 KiB read waited for one of their writes | Each measurement starts from idle disks | 9 to 11 a second |
| Counter p99 of up to 1.5 s in the rebuild, with no queueing delay | Batch reads held shared locks while they waited behind scans for the disk | They release the lock first; no read starts while two are slow | 89 ms |

## Smaller findings

- A budget grew by 8% per interval for as long as its last request's debt was not refilled, which happened only at the next request.
  Rare requests therefore met huge budgets.
- The batch requests that timed out had little time left. The client now stops retrying in the last tenth of its timeout, and a node
  requires 300 ms more beside counters. No later run had one.
- Resynchronization tolerated 16 ms of delay while batch work was refused at 4 ms. It now yields while batch work is refused.
  CPU-bound, the rebuild's p99 was 3.3 times normal before and 2.3 times after, in one run each. Mirroring to North costs South CPU
  that admission cannot shed.

## Idle throughput

With no counter for 2 s the budgets do not apply, and no batch request was refused. Yet batch work reached only 60 to 81% of the
calibration's rate, on other data and minutes later. Against the same work at counter priority, alternated on the same cluster, it
reached 88% and 103%. That comparison fails for reports: at counter priority they do not share snapshots, and fell from 59 to 15 a second.

## A queue for batch work and reports

These runs used two 8-core virtual machines, and the source changed between them. One machine's closed-loop throughput moved between 2,600 and
4,800 tx/s within 20 s, and followed the time of a fixed arithmetic loop on the same core (62 to 89 us). **Each row is one run.**

A trace of each node's delays, of each batch and report request, and of each counter's latency showed three causes of slow counters:

| Cause | Evidence | Change |
|---|---|---|
| Counters alone filled the core | Calibrated capacity was 4,754 tx/s; the outage served 2,657 with no other work admitted. The calibration ran on a nearly empty database, and starved its compactions. | It runs twice as long, and counts the compactions left behind. |
| Several large requests at once | Most spikes of 100 to 200 ms followed 3 or more batch requests or pages within 0.5 s. One alone gave 55 to 80 ms. | One large request per class and node; none while counters queue; lower targets. |
| Flush and compaction threads | They took 15% of the core, in bursts of seconds, while the loop needed 70%. | None; see below. |

Refusing a request that the budget would allow 50 ms later also emptied the clients' retry budgets: under light load, 56 reports got 132 busy replies,
and one failed. Requests now wait up to 1 s in the node. Light load then had 0, 0 and 8 busy replies to reports, and no failure. The queue replaced the rule about
two slow reads. It also bounds the burst when counters stop, which is when the silent timeouts probably arose; they had not been traced.

With capacity fixed at 3,000 tx/s, on one machine, in this order:

| Targets for reports and batch work; growth per 50 ms | Counter p99: normal, outage, rebuild | Batch per s in the outage |
|---|---|---|
| 3 and 4 ms; 8% | 46, 117, 156 ms | 6.7 |
| 2 and 2.6 ms; 4% | 45, 80, 85 ms | 5.1 |
| 3 and 4 ms; 8% | 41, 98, 142 ms | 9.0 |
| 2 and 2.6 ms; 4% | 45, 95, 131 ms | 6.9 |
| 2 and 2.6 ms; 2%; minimum rate 100 | 33, 71, 92 ms | 4.4 |
| **1.5 and 2 ms; 4%; minimum rate 100** | 52, 67, 70 ms | 7.5 |
| 2 and 2.6 ms; 4% | 61, 81, 83 ms | 5.8 |

With those targets for every queue, the disk-bound drill completed no report even under normal load. Only CPU delays have them now.

Tried and dropped, at 3,200 tx/s and with various targets:

- **`SCHED_IDLE` for flushes, compactions and scans.** Five runs had p99 of 46 to 58 ms normally, 51 to 131 ms in the outage and 65 to 178 ms in the rebuild.
  Four runs without it had 58 to 91 ms, 106 to 197 ms, and 112 ms to failures. But the gain was borrowed: after 30 s, cell writes were seconds behind. An unprivileged
  thread cannot leave that policy, so a running compaction could not be promoted before writes stall.
- **Starting no read while the delay is above its target.** No effect was visible in the noise, and it removes the minimum rate.
- **Scaling the offered load by a speed probe.** None of four probes explained enough of the variation.

## An overload of the disks

With admission off and a 60 s outage, the first 30 s looked healthy. Then RocksDB stalled, cell writes fell 40 s behind, and 4% and 13% of counters failed
in the outage and the rebuild. The outage now lasts 90 s.

That also broke the controller. Compactions have the lowest class, so their debt appeared in no queue, and batch work was admitted until the stall: 7% of counters failed in the
rebuild. A disk now reports a backlog from 10 files in level 0, half of RocksDB's trigger, and batch work and reports wait for it. With that and the
longer calibration, p99 was 35, 48 and 44 ms, and no counter failed.

## Cheaper refusal of connections

Accepting, registering and closing the connections that never got a handshake took about 17% of the nodes' time in a storm. They now wait as bare descriptors, and take about 4%.

Efficiency here is twice the completed transactions, divided by the handshakes. Unlike goodput it hardly depends on the machine's speed. A closed loop has 93 to 100%.

| Age up to which a connection is ranked | Efficiency, in 2 s samples of three storms |
|---|---|
| 50 ms | 79 to 97% |
| 100 ms | 60 to 100% |
| **200 ms** | 78 to 97% |
| 400 ms | 72 to 96% |
| 200 ms or 1 s, newest first | 61 to 97% |

A source that is never served closes few connections, so it could pass for light; it now stays ranked while its connections wait. The effect of that alone was not measured.
Cheaper handshakes would raise capacity and goodput alike. A filter on SYN packets could save at most the remaining 4%, and would make retransmitted connections look new.

## Runs with the queue

In 424f04f the short targets applied to disks and the link too. All these builds preceded a rebase.

| Drill | Source | Result |
|---|---|---|
| `overload`, CPU | Before the longer calibration | Two of three runs with the queue refused counters. |
| `overload`, CPU | Longer calibration, old targets | p99 of 59, 364 and 183 ms; 38, 124 and 197 ms; with 25 s phases 76, 168 and 521 ms. |
| `overload`, disk | 424f04f | p99 of 33, 49 and 59 ms, but no report completed under normal load. |
| `retry-storm`, CPU | Bare descriptors | Storms of 65% and 87%. One recovery had 3.1 times the healthy p99. |
| `retry-storm`, CPU | 424f04f, with every rate from the sustained capacity | Surge 99%, storm 81%; the rest passed. |
| `retry-storm`, disk | Normal load at half of the burst rate | Surge 71%, storm 60%, flood 92%, and two recoveries failed. Normal load alone filled the disks. |
| `retry-storm`, disk | Every rate from the sustained capacity | Passed, with a storm of 90%. That made the surge too easy, so it again uses the burst rate. |
| `deferred-work`, CPU | With the queue | Idle batch work reached 88%, 65% and 65% of the calibration, and 132%, 93% and 101% of its rate at counter priority. |
| `deferred-work`, CPU | 424f04f | Idle batch work reached 77% of the calibration; the rest passed. |
| `overload`, CPU | ec1d201 | p99 of 47, 84 and 123 ms; 48, 96 and 145 ms. |
| `overload`, disk | ec1d201 | 27, 48 and 50 ms. |
| `retry-storm` | ec1d201 | Storms of 70% (CPU) and 88% (disk). |
| `deferred-work`, disk | ec1d201 | 4 of 11 jobs completed after the rebuild. |

## The machines

The next sections used three 8-core virtual machines, and a temporary trace of each node's delays, budgets, flushes, compactions and disk time. Two properties of the
machines explain most of the spread between runs, and neither shows as steal time:

- **A core has two speeds.** A fixed loop completed either 3,800 to 5,000 or 2,500 to 2,700 iterations in 0.7 s, and changed between consecutive samples. It was slow in 2 of 8 samples
  with the other cores idle, and in 6 of 8 with six of them busy, which suggests shared physical cores. A capacity measured at the fast speed makes 0.6 of it a full core at the slow one.
  The generator is busiest in a surge or storm, and never in a calibration.
- **Memory that was free for 4 s takes 8 ms per 2 MiB to touch again**, against 0.1 ms. Clearing pages took 11% of the nodes' time in one surge, and 1% and 6% in one outage and its rebuild.

## Batch work starved by a rebuild

In `deferred-work --scenario disk`, resynchronization kept North's disks at 19 to 31 files in level 0, even at its minimum share. That backlog stopped batch work and reports in the whole cluster, so the
lowest class blocked two higher ones. The drill judges only the 10 s after the rebuild, which hid most of it. One run each:

| Variant | Jobs completed under light load: during the rebuild, after it | Rebuild |
|---|---|---|
| Before | 15 of 161, 9 of 9 | 144 s |
| Fetches are deferred from 8 files, batch work from 14; less data | 152 of 182, 14 of 14 | 162 s |
| The same from 8 and 16 files | 176 of 294, **3 of 8** | 241 s |
| A target of resynchronization does not stop batch work; fetches are deferred from 8 files; less data | 244 of 248, 5 of 5 | 218 s |
| The same from 15 files | 179 of 195, 7 of 7 | 170 s |
| **The same from 10 files, which is also the limit for batch work** | 236 of 245, 16 of 16 | 175 s |

Two limits were not enough, because replays are not deferred. They took up to 37% of North's disk time, at a higher priority than compactions, of which one then ran for 60 s. A replay reads
its volume's entries together with any gap below 64 KiB, so it probably reads most of the log for each volume. With batch work deferred only from 16 files, the disk-bound outage reached RocksDB's stall.

## Counter latency on a survivor

p99 in ms: normal, outage, rebuild. Capacity was fixed at 2,900 or 3,200 tx/s.

| Variant | Runs | Finding |
|---|---|---|
| Before | 46, 95, 116; 80, 147, 242; 48, 81, 96; one run with refusals | Flushes and compactions took 15 to 25% of a saturated core. Reports mostly failed under normal load in 3 of 4 runs. |
| Compactions at niceness 12 to 19, flushes at 5 to 12, or a 100 to 300 us time slice | 10 runs; rebuilds from 76 ms to failures | No gain. Batch work took the freed time, and left a backlog for the rebuild. |
| Budgets grow by 1 to 16% per interval, by headroom, instead of 4% | 35, 110, 99; 46, 87, 84; 58, 80, 113; 30, 81, 73 | One 200 ms stall had held the reports' budget down for 5 s. Now at least 95% completed under normal load, but so did 89 and 100% in two runs with 4% between these, and slow machines still shed them. And batch work now filled the outage up to its target: counters beside a batch read had a p50 of 29 ms, the others 10 ms. |
| CPU delays count 8 times, in every phase | 48, 35, 55; 25, 37, 47 | Passes, but sheds all reports under normal load. |
| 4 times while a site is lost | 54, 66, 238; 61, 54, 58; 61, 132, 155; 61, 89, 115 | 0.4 to 9% steal time. |
| **6 times while a site is lost** | 46, 163, 118; 67, 52, 146; 76, 65, 126; 40, 30, 51; 42, 35, 43 | The first three had 3 to 10% steal time. |

The weight applies only above 50% of the loop's time, so that scheduling noise does not starve reports during a long, quiet outage. That condition's effect was not measured.

With batch work shed, a lower priority for the background threads did help. Alternated pairs, with the outage's and the rebuild's p99:

| Flush at 5, compaction at 10 | **Flush at 10, compaction at 16** |
|---|---|
| 59, 73 | 40, 40 |
| 38, 69 | 45, 58 |
| 211, 53 | 116, 45 |
| 233, 104 | 36, 59 |
| 308, 255 | 102, 84 |
| 58, 55 | 43, 46 |
| 72, 146 | 84, 153 (11% steal time) |
| 30, 51 | 31, 48 |
| 35, 43 | 70, 53 (9% steal time) |

Three more runs had over 25% steal time. This defers work and does not remove it: level 0 reached 15 files. A compaction that starts from 15 files therefore runs at niceness 10; the pairs did not have that rule.
A surge also leaves more debt for the storm that follows it, whose calibration has none.

North's return costs South about a second of peer handshakes, new epochs and snapshots, and then about 3% of the core for sending. On a full core that second is often the rebuild's whole tail.

**Disk-bound, the tail is photos.** A 600 KB record holds a 12 MB/s disk's log for 50 ms, and every small record waits behind it. With no batch work or report in progress, p99 was 51 to 52 ms in the outage and 60 to 64 ms in the rebuild, against 26 to 33 ms normally.
Deferring batch work from 10, 13 and 16 files gave outages of 58, 64 and 56 ms. Halving the disk target gave 51 ms and almost no batch work, so it was dropped. The fix is to write a large record in parts, between other frames, which changes the log format.

**Silent timeouts** appeared in 2 of about 20 runs, each time after counters had stopped and the loops were 100 ms behind. The limit on work in progress now doubles from 500 operations instead of jumping to 16,000; the second run already had that.
The reply margin of these classes is now 250 ms.

## Where a storm's goodput goes

| Loss | Size | Change |
|---|---|---|
| Sources looked light until they had closed enough connections | Efficiency of 35 to 63% for the first 2 to 4 s | A source that closes most of what it gets is judged by its arrivals. Efficiency was 98% from the second second. |
| Reads without a commit, and duplicates | 3 to 6%; up to half on a slow machine, where latency passes the clients' 250 ms | None. With 28 or 32 queued counters instead of 16, two runs on slow machines had mostly 45 to 80%. |
| Accepting and closing 5,200 connections a second | 7% of the nodes' time | None; see below. |
| Compactions that the surge left behind | About 6% more of the nodes' time than in the calibration | None |
| 14 requests in progress per node, against 25 to 30 in the calibration | Smaller batches; not measured alone | None |

Refusing a request on an open connection takes about 5% of the nodes' time in a surge. OpenSSL takes 26% in a storm, but a cheaper handshake raises the capacity and the storm alike. The storm's clients do not resume sessions,
and the server already prefers X25519 and signs with P-256, so nothing was changed there.

**A SYN filter** (2371cd4, ecf2905) made the kernel ignore the sources that rank too low, except the next 16. Accepted connections fell to about 2,200 a second, and their cost to 3%. But an unblocked source's retransmitted SYNs look recent, although
its client has long retried: efficiency averaged 89, 91 and 95% in three traces, against 94 to 96% without. Storms reached 78, 86, 83, 67, 67, 76 and 92% with it, the last four with the lower compaction priority. Before it they reached 93, 66, 81, 83, 110 and 58%. It was removed, and
the next four had 89, 63, 68 and 46% at 2.5, 7, 11 and 34% steal time.
It might pay against clients that do not limit their connections, as the generator does.

**One address.** No byte before the handshake tells a commit from a read, so efficiency was 60 to 64%. Goodput was 87% and 67% (29% steal time) of the capacity from one address, which duplicates lower too.

## Open

- A storm's goodput is usually below 90%. The lower priority of compactions may have made that worse, most of all on limited disks; the two were not alternated.
- The disk-bound `overload` passes because its normal p99 is now 33 to 39 ms. It was 26 to 33 ms in four earlier runs, of which three failed. The outage's and the rebuild's hardly changed.
- On limited disks, idle batch work reached 85, 66 and 52% of its rate at counter priority in the last three runs, after 102 and 100% in the two before. The longer reply margin came in between, and the
  gradual limit on work in progress one run earlier. Each sample lasts 2.5 s. Whether this is a regression was not established.
- CPU-bound, idle batch work reached 76 to 80% of the calibration in four runs with the lower priority of compactions, and 105% in one without. At counter priority it is no faster, so admission control is not the cause.
- During a CPU-bound rebuild under light load, resynchronization holds the delay near the reports' target: up to 38% of reports were refused.
- The cause of the flood in which 17% of the other offices' transactions failed was not found. Two later ones, with 8%, came in runs whose surges reached only 55% and 71% of the calibration.
- The early limit on a growing backlog waits while batch work is being refused. No counter was refused in three CPU-bound runs with that change, but neither in
  one run without it on the same machine, so its effect is not shown.

## Drill results of 1e07f7d (moved from the manual on 2027-01-08)

Every run of 1e07f7d with the default options, on three shared 8-core AMD EPYC virtual machines: data scale 1/600,000, time compression 120,000, link 2,000 Mb/s.
No run had a wrong answer. A core's speed changes by a factor of 1.7 within seconds, without steal time, so a ratio to a capacity measured earlier varies widely. Misses are bold.

### Site failure

`twinstore-lab drill overload --scenario cpu` and `disk` passed in all 10 runs. At least 99.9% of counters succeeded, none got a busy reply, and every batch and report request got a result or a busy reply.
Capacity is the sustained one: its time includes the flushes and compactions that the load leaves behind. On the limited disks that is about 40% of the rate of a short burst.

| Scenario | Steal time | Capacity, tx/s | Counter p99 in ms: normal | Outage | Rebuild |
|---|---|---|---|---|---|
| `cpu` | 1.0% | 3,081 | 53 | 46 | 55 |
| `cpu` | 0.6% | 2,936 | 48 | 36 | 55 |
| `cpu` | 1.1% | 3,204 | 51 | 39 | 47 |
| `cpu` | 0.8% | 2,763 | 51 | 35 | 73 |
| `cpu` | 2.6% | 3,172 | 55 | 34 | 58 |
| `cpu` | 1.9% | 3,822 | 49 | 44 | 71 |
| `disk` | 0.9% | 1,036 | 37 | 53 | 52 |
| `disk` | 4.5% | 1,063 | 35 | 53 | 57 |
| `disk` | 3.0% | 1,039 | 39 | 50 | 51 |
| `disk` | 3.5% | 1,059 | 33 | 50 | 51 |

In the outage, 0 to 33% of batch jobs and at most 5% of reports completed. Under normal load, 57 to 100% of reports did.

With `--extra-topology 'control.admission="off"'` the site collapses:

| Scenario | Steal time | Counters that succeeded: outage | Rebuild |
|---|---|---|---|
| `cpu` | 1.8% | 96 of 31,263 | 0 of 15,754 |
| `disk` | 2.4% | 49,101 of 59,284 | 5,293 of 6,546 |

### Counters at 3 times capacity

`twinstore-lab drill retry-storm` **passed 1 of 8 runs**, and neither run with one address. Goodput must reach 90% of the rate of a short burst, which is above the sustained capacity.
In every flood all transactions of the other offices succeeded, and no node's memory grew by more than 163 MiB.

| Scenario | Steal time | Surge: goodput of capacity, tx/s | Storm | p99 in ms: healthy | 5 s after the surge, storm and flood |
|---|---|---|---|---|---|
| `cpu` | 0.8% | 92% of 2,558 | **86%** of 942 | 145 | 82, 62, 116 |
| `cpu` | 0.9% | **82%** of 2,621 | **59%** of 1,088 | 31 | 44, 52, **171** |
| `cpu` | 1.8% | **88%** of 2,535 | 90% of 913 | 35 | 27, 46, 58 |
| `cpu` | 0.3% | 114% of 2,496 | **85%** of 880 | 23 | 28, **56**, **54** |
| `disk` | 0.6% | **89.7%** of 2,556 | **66%** of 783 | 51 | 65, 61, 48 |
| `disk` | 2.5% | 98% of 2,060 | 93% of 600 | 57 | 95, 63, 56 |
| `disk` | 1.6% | 118% of 2,357 | **76%** of 865 | 53 | 53, 49, 48 |
| `disk` | 1.8% | **76%** of 2,866 | **40%** of 1,198 | 52 | 76, 71, 65 |
| `cpu --shared-address` | 3.6% | **85%** of 2,203 | **57%** of 741 | 48 | 47, 29, 26 |
| `cpu --shared-address` | 0.7% | **82%** of 2,854 | **72%** of 980 | 30 | 31, 37, **94** |

### Deferred work

In `twinstore-lab drill deferred-work`, the rebuild and all later jobs always completed. **Each run missed one of the three 90% bounds on idle throughput.**

| Scenario | Steal time | Idle batch work: of the calibration | Of its rate at counter priority | Idle reports: of the calibration | Rebuild after load falls | Jobs completed: during it | After it |
|---|---|---|---|---|---|---|---|
| `cpu` | 6.5% | **79%** | 124% | 96% | 18 s | 153 of 155 | 76 of 76 |
| `cpu` | 5.5% | **79%** | 133% | 108% | 15 s | 134 of 135 | 74 of 74 |
| `cpu` | 2.4% | **80%** | 98% | 110% | 47 s | 322 of 404 | 85 of 85 |
| `disk` | 9.3% | 138% | **66%** | 122% | 170 s | 173 of 175 | 6 of 6 |
| `disk` | 1.5% | 137% | **52%** | 144% | 203 s | 238 of 260 | 14 of 14 |

### Reports

`twinstore-lab drill report-totals --disk-mode modelled --nodes-per-site 2 --disk-groups 2` passed:

| Scenario | Steal time | Reports that balanced | Refused | Greatest staleness |
|---|---|---|---|---|
| `failover` | 2.5% | 630 of 630 | 0 | 5.3 s |
| `lagging-copy` | 2.3% | 4,558 of 4,558 | 33 | 1.0 s |

### Limits of that controller

- If the link's round trip grows for good, as after a reroute, the increase counts as queueing for up to 10 minutes. Batch work and reports then run at their minimum rate.
  With an increase of over 20 ms, counters are refused too while they take over 300 ms, as on contended keys.
- The delay targets are fixed. On a starved host, batch work and reports run at their minimum rate while counters are active.
- One disk whose compactions are behind defers batch work and reports in the whole cluster, while counters are active. If it is being rebuilt, they yield only once its writes stall.
