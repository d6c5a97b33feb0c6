# Pacing resynchronization

The pacers described here were replaced; see [bulk-transfer.md](bulk-transfer.md). Commit `0ede9cc` has them.

## Problem

A rebuild should take the link capacity that live traffic leaves, add little to counter latency, and always finish.
The first pacer, written without measurement, starved: at 2,000 tx/s it rebuilt 4 of 113 volumes in 40 s.

Figures marked *model* come from the simulated FIFO link of `tests/admission/link_sender_test.cc` (200 Mb/s, 4 ms, three
senders, 60 Mb/s of live traffic, half of it photos). The others come from `drill rebuild-storm` on one 8-vCPU AMD EPYC
virtual machine with modelled SSDs. Each is a single run; healthy p99 alone varied from 24 to 31 ms at 1,000 tx/s.

## The link window

| Variant | Result |
|---|---|
| Median delay below 1 ms | Starves once photo bursts keep the median above the target. |
| Lower quartile below 1 ms | *Model:* 100% of the spare capacity, p99 queueing 19.4 to 25.4 ms; but 49% with 3 ms of jitter at the receiver and 5% with 8 ms. Real cluster, 6 nodes, 2,000 tx/s: 7-28 Mb/s of 128 spare, no finish. The busy event loops, not the link, kept the round trip above the target. |
| Target plus both event loops' queueing delay | *Model:* 93% and 85% at those jitters (with the next row). Real, 4 nodes: 108-120 Mb/s while the link was the limit. Kept. |
| One fragment at a time after a delay above one round trip | *Model:* added p99 fell from 6.0 to 4.2 ms, from 14.8 to 6.3 ms at 150 Mb/s live, and from 12.0 to 5.2 ms with 24 senders. It costs up to 6% of the spare capacity. Kept. |
| Decrease proportional to window minus minimum | *Model:* after 20 s two senders still differed by over 60%, and a last copy got under twice the share of another. |
| Decrease proportional to log(window / minimum) | *Model:* both tests pass, and the other figures stay within 0.5 ms. Kept. |
| A target of 0.33 ms | Real, 1,000 tx/s: spare capacity used fell from 88% to 79%, and p99 did not improve (45.5 to 55.0 ms). Dropped. |

A last copy used to triple the delay target. With one copy per site that would apply to the whole rebuild, so it now gets a
larger share at the same delay.

Without the notices described below, about one round trip of added tail delay is inherent in a FIFO link: a full link has that much resync data in flight when a
burst begins, and senders learn of the burst one round trip later.

## The disk budget

| Variant | Result |
|---|---|
| Target 2 ms on each sample | With two copies at 2,000 tx/s, the budget held the link to 56-70 Mb/s once local copies began. |
| Minimum of three samples, and a 20% duty cycle as a floor | 1,000 tx/s: spare capacity used rose from 74% to 80% (both runs had the floor). At 2,000 tx/s CPU delay stayed at 2-5 ms even when resync fell to 6-15 Mb/s, below the growth of the data; 800 MB did not finish in 250 s. |
| Target raised in inverse proportion below 32 MB/s per node | Kept: 500 MB with two copies at 2,000 tx/s finished in 103 s, but with a p99 of 605 ms. When CPU is short it favours finishing over latency. |

## What moves p99

The drill measures South owning everything without resync (phase `south-owns`), and logs the rebuild every 5 s. At
1,000 tx/s with one copy per site:

| State | p50 ms | p99 ms |
|---|---|---|
| Healthy | 7.6-8.0 | 24-25 |
| South owns everything, no resync | 6.9-7.3 | 26-31 |
| South owns everything, link full of resync | 9.1-10.4 | 27-36 |
| The 5 s of the first failbacks | 14-18 | 103-112 |
| Owners split between the sites, link full | 13-19 | 36-53 |

Clients send to the owner, so North's offices pay no extra link crossing while South owns everything. Much of the damage came
with failback: once a keyspace's owners are split, nearly every transaction on it reads and prepares across the link. A keyspace
then failed back only when the returned site holds all its volumes. The gain is not established: with 700 MB the ratio went from 1.91 to
1.76, within the noise, and the disk target changed between those runs too. With 3 GB, 5 s intervals had a p50 of 10-16 ms after the
first. The cost is that South carries everything for longer.

A wrong guess: log replay applied 1 MiB per event, which looked like the cause of the spike at the first failbacks. At 64 KiB the
spike was the same (112 ms). The smaller size stayed. A spike of 268 ms later appeared when the first copies finished, with no
failback at all. Its cause is unknown.

At 2,000 tx/s the machine is 65-75% busy and each hop waits 1-4 ms for a CPU. There `south-owns` alone had a p99 of 124-262 ms in
three runs, against 40-81 ms healthy, and 47 against 57 ms in a fourth. That machine cannot separate the pacer from its own scheduler.

One 3 GB run passed the p99 bound at 0.87x only because its healthy phase, right after the preload, was slow (45.5 ms, against
25.8 ms after the rebuild). The drill now takes the lower of the two as its baseline, which makes that run 1.53x.

## Where the tail came from

On 16 cores the standard drill gave 60 ms against 37 ms. To split that by cause, a temporary trace recorded each transaction, both link
queues every millisecond, and each event loop delay or log sync above 3 ms. One run: 32 vCPUs, two copies, 2,000 tx/s, 600 MB, with
snapshots already omitting logged cells. Times are p99 in ms.

| Phase | Counters | Commit less the link queues | Queue from South | Queue from North |
|---|---|---|---|---|
| Healthy | 32.6 | 22.4 | 12.1 | 13.6 |
| South owns everything | 31.4 | 11.5 | 18.2 | 0 |
| Rebuild | 41.9 | 25.1 | 22.4 | 9.5 |

| Cause | Evidence | Action |
|---|---|---|
| The load generator | The worst second had a p99 of 269 ms, and 570 and 842 ms in two other runs, each at about the same key count. The generator's loops were late by 200 ms, and the nodes' were not. The history rehashed its one table of keys under a mutex. This was probably the unexplained spike above. | The table is sharded. |
| Live photos | Even without resync, they make most of the p99. A 600 KB photo holds the link for 24 ms. | None; it is in the baseline too. |
| Resync behind photos | It added 4 ms to the queue's p99. | Burst notices. |
| Failback | Two seconds at 69 and 55 ms. After it, single seconds were 25-56 ms, against 24-47 ms before. | None. |
| Ingestion, replay and compaction | North's loops were over 3 ms late for 0.2% of the time. | None needed. |
| The machine | With two clusters on the same 32 vCPUs, healthy p50 was 13 ms instead of 8 ms, and the rebuild's p99 was 82 ms. | Measure one cluster at a time. |

The cluster, emulator and generator use 11 cores at 2,000 tx/s. On 8 or 10 cores the drill measures the scheduler.

## Burst notices

The round trip of added delay is inherent only while senders learn of a burst from acknowledgements. The node that sends a photo
knows at once. A burst in the other direction is the opposite problem: it stalls the acknowledgements, and the link idles.

*Model*, with four senders and 60 s. Each cell is the share of spare capacity used, and the ms added to the p99 of a crossing in both directions.

| Variant | 200 Mb/s, South owns all | 200 Mb/s, owners at home | 100 Mb/s, owners at home |
|---|---|---|---|
| Round-trip delay, no notices | 97%, 4.8 | 93%, 3.3 | 86%, 3.8 |
| One-way delay | 97%, 4.8 | 94%, 3.5 | 89%, 4.2 |
| One-way delay, and fragments spaced evenly | 97%, 5.0 | 94%, 3.5 | 89%, 4.6 |
| That, and a pause for forward bursts | 99%, 1.9 | 96%, 1.6 | 90%, 2.2 |
| That, but sending through reverse bursts instead | 97%, 5.0 | 98%, 3.7 | 97%, 10.1 |
| Both notices (kept) | 99%, 1.9 | 100%, 1.8 | 98%, 3.5 |

- Spacing gains nothing alone. It supplies the rate at which to send through a reverse burst.
- A notice gives the message's size as a multiple of the site's windows, so nobody needs the link's rate. Windows that do not fill the
  link overestimate the pause, so a probe that meets no queue ends it.
- Sending through every stall, without reverse notices, was rejected: it would lengthen the bursts of other users of the link.
- The last copy's larger share came from a weaker decrease. With one copy per site every volume is a last copy, and at 100 Mb/s the median
  queue was 6.3 ms against 3.8 ms. Lower priorities now get a stronger decrease instead, and the median is 4.1 ms.

## A halved link

While South owns everything, live writes take 72 of 100 Mb/s in one direction. *Model:* the p99 of queueing is then 81 ms with no resync at
all, against 48 ms with owners at home. No pacer can meet 1.25x in that state; only failback ends it. With 500 MB, failback came 70 s
after the halving, because the last few of North's volumes shared the link equally with all the others.

So volumes that wait to fail back now go first at the target and the source, and a keyspace fails back at three quarters instead of at
its last volume. That run already had the first change. The threshold is a compromise by reasoning; other values were not measured.

A second round made the weights steeper (16 times between failback and other volumes, from 4), the forward pause 1.5 times the
estimate, and the reverse period 0.65 times instead of 1.3. *Model*, 100 Mb/s with 0.7 ms of jitter: the weights cut the added p99 from 6.6 to 5.6 ms,
the pause to 4.5 ms, and a reverse factor of 0.78 or 0.39 to 4.3 or 2.6 ms, at 96% or 93% of the spare capacity.

With two copies per site, failback then began after about half of the rebuild's time, and the standard halved-link drill passed. With one copy it began after
81%, and the drill failed. The cause is not established. A guess: South makes second copies of the lowest volumes first, which are North's,
and risk then ranks them behind every last copy.

### With one copy per site

The guess was right. In a run with four nodes, the volumes that South owned finished first, and North's 21 stayed away until the last 5 s of 77. Each
row below is one run of 3 GB, on a machine too contended for latencies. The link halves at 1,500 MB.

| Variant | Sent when North's keyspace failed back |
|---|---|
| Before | about 2,500 MB (81% of the time, above) |
| A site copies its own volumes first, and a source sends the lowest volume first instead of all in turn | 1,330 MB |
| That, with the CPU budget limiting for much of the run (two runs) | about 1,560 MB |

The first two changes were not measured separately. Little went to South's volumes meanwhile (about 100 MB). The rest of the delay is partial progress: four
sources and the gaps between fetches keep about ten volumes half done, so three quarters of the volumes meant nine tenths of the bytes.

A threshold of half was a wrong guess. Failback then began at 1,000 MB, but p99 rose from 51-57 to 71-100 ms, and live traffic from South stayed at 71-80 Mb/s: with split owners, values
cross twice. It fell to 65 Mb/s only with two thirds at home, at 1,370 MB, so that is the threshold. It was chosen on this drill's figures.

Three alternating runs of 700 MB on 32 cores, before (8afe915) and after (b937f03): p99 in the second half fell from 116, 107 and 108 ms to 99, 93 and 96 ms, its ratio from
1.71, 1.40 and 1.91 to 1.32, 1.16 and 1.32, and the time to full redundancy from 146-150 to 126-128 s. After failback, 5 s intervals were mostly 60-90 ms, as when healthy.

Strict order starves the other replies, which had three consequences:

- A starved reply sends one fragment a second, so that its fetch does not time out. It holds its disk's slot for long, so it no longer counts against a riskier volume.
- Estimates per disk became useless (170 to 10,077 s, where 200 to 400 s was right). The controller now treats the link as one queue: 254 s, then falling steadily.
- Deferred volumes had no size, so 3.4 GB showed as 1.5 GB. Every snapshot now fetches its state first.

Not built: small messages before photos. The queue is in the link, not in the sender, so it needs live traffic to be paced to the link's rate. At 10 Gb/s a photo takes 0.5 ms.

### The second crossing

At 3 GB with one copy (4d8e4dc), the second half passed at 1.13x, because North's keyspace was nearly home at the halving. The first half failed instead, at 1.36x: for 20 s,
while the keyspace's owners were split, p99 was 47 to 58 ms against 31 to 43 ms before. A client sent a commit to the owner of its first mutation, so a photo whose own volume was at the other site
crossed the link twice. The C++ client now sends a large value to its own owner. In four runs of 1,200 MB, the 5 s after the first failbacks then had a p99 of 39 to 53 ms. Those runs are shorter, so what this gains alone is not established.
The interval of the first failbacks stays at 49 to 56 ms: each move stalls a volume, and clients keep the old routes for up to 2 s.

With two copies the first half then gave 1.23x, and 22 s passed from the first failback to the halving, with 7 volumes still away. With the threshold back at three quarters it was 13 s, with 5 away (one run each; the second was
disturbed and stopped early, so it has no ratio). Failback thus ends no later, and the owners are split for less time. Three quarters was kept, again on this drill's figures.

## Fragment size

Each sender cut its own window into eight, so four senders sent 2 KB fragments. A first attempt had used fewer fragments to a window for everyone; with 3 and 2, a single sender used 75% and 53% of the
spare capacity (*model*), because its own fragments counted as a queue. The bound is a fragment's time on the link, which follows from the site's windows together. *Model*, four senders, 200 Mb/s, 72 Mb/s live:

| Fragment | Fragments a second | Spare capacity used | Added p99, ms |
|---|---|---|---|
| Own window / 8 | 7,726 | 98% | 1.6 |
| Site's windows / 16, at most own / 2 | 2,659 | 98% | 2.0 |
| Site's windows / 12, at most own / 3 | 2,174 | 98% | 2.1 |
| Site's windows / 8, at most own / 2 | 1,496 | 97% | 2.5 |
| Site's windows / 12, at most own / 3, but 2 KiB while probing a burst (kept) | 2,211 | 97% | 1.6 |

One pair of real runs (1,200 MB, one copy, before the small probes) gave a p50 of 11.7 against 13.5 ms and a ratio of 1.30 against 1.45; other work disturbed the second run more. A source's event loop is now as busy
with resync as without (84.6% and 84.0% in two 5 s profiles).

## What is left of the ratio

On a quiet machine the healthy p99 is 28 to 32 ms, so the bound allows 7 to 8 ms.

| Cause | Evidence |
|---|---|
| South owns everything | 0 to 4 ms without any resync. All photos then share one direction. |
| The standing queue | Its median is 1.2 ms and its 90th percentile 2.8 ms, as in the model. A commit waits for the slowest of about six crossings, and p50 rises by 2.5 to 3.5 ms. |
| Failback | About 10 s at 40 to 56 ms. |

A wrong guess: South's loops are 80% busy, where they space log entries and syncs by 4 ms. With that ramp moved to 85-97%, the loops were 91% busy and the rebuild's p99 was 41.2 ms, against 39.6 ms with it (one pair). It stayed.

*Model:* halving the delay target lowers the added p99 from 1.9 to 1.3 ms and the link's use by 2 points; a quarter gives 1.0 ms for 6 points. Slower growth and steeper decrease lie on about the same curve, and notices
for smaller bursts gain nothing. That is 2% of the ratio, and the halved link has at most 4 points to give, so the constants stayed.

## Short of CPU

With the whole lab on 8 cores, p99 rose 3.4 and 4.0 times, and the pacer seldom reported a node as limited by load. There were four causes:

- The threshold rose to 16 ms at low rates, but 3 ms in each event loop already doubled the median.
- The minimum share was per disk. At 25 ms of CPU delay, four disks still fetched 75 Mb/s.
- A source's delay counted only in the 50 ms of its reply. The minimum of three samples was therefore mostly zero.
- Log replay was not paced. With two copies, p50 stayed at 54 to 79 ms at the end, when the link carried little or no resync.

Each node now has a CPU budget too, with one minimum share. Four nodes, one copy, 400 MB, single runs with 0.1 to 0.3 cores of steal, before the third cause was fixed:

| CPU target | Healthy p50 / p99 ms | Rebuild p50 / p99 ms | Spare link used | Full redundancy |
|---|---|---|---|---|
| None | 12.9 / 39 | 28.2 / 78 | 74% | 45 s |
| 2 ms | 13.9 / 37 | 21.2 / 94 | 78% | 42 s |
| 1 ms (kept) | 19.7 / 53 | 23.6 / 67 | 39% | 77 s |

The first paced replay took a permit for each 32 KiB, and followed live entries without one. On a machine beyond its capacity, 20 volumes then trailed their logs together,
and had not finished after five minutes. A permit now shortens the backlog by 256 entries, so they finish in turn. What paced replay gains alone was not measured.

With a fifth of the time as the node's only minimum, quiet 8-core runs gave 1.56x in 39 s with one copy and 1.38x in 50 s with two; the CPU cost of a transaction had fallen meanwhile too. That
minimum was too low. On a contended host, where the delay stayed above 1 ms without resync, 3 GB with two copies was stopped unfinished twice:

| Stopped after | Cause | Change |
|---|---|---|
| 14 minutes | The pause was four times a fetch's duration, mostly link wait, which left 0.6 MB/s a node. Ties also gave the lowest node most crossings. | No pause after a fetch across the link. Ties alternate by volume. |
| 9 minutes | Replay at a fifth of the time barely outran the live writes of the waiting copies, and its pauses stopped the link. | No pause after a replay. |

The third run finished in 484 s, against 215 s on an idle machine. On 8 cores, 400 MB with two copies took 301 s at 1.78x, where the old pacer took 99 s for 600 MB at 4.0x. Copies within a site still pause, and set the length of the tail.

### The pause counted queueing

`Drill.deferred-work` on four cores exceeded its 180 s. Copies within North ran at 0.4 to 1 MB/s, because the pause was 16 times a fetch's duration, and on saturated cores that duration is mostly queueing.
A replay was worse off: it covers the entries that arrive during its pause, so each pause lengthened the next. The pause is now a multiple of the disk's shortest recent full fetch.

| Pause within a site while batch work is refused | Rebuild after load falls, four cores | Two cores |
|---|---|---|
| 16 times the duration | over 180, 171, 34 s | over 180 s |
| 16 times the shortest | 134, 148 s | over 180 s |
| 4 times the shortest (kept) | 60, 38, 28, 42, 30 s | 116 s, over 180 s |

The 34 s run had measured a lower capacity or was otherwise lucky; that was not examined. On 8 cores, 400 MB with two copies took 161 and 245 s with the larger fragments, 116 s with the shortest duration too, and 68 s at 1e07f7d, where steal was lowest.

The profile of that run showed no single waste: the disk threads' largest items were context switches (4.8% of the machine), compression in flushes and compactions (1.3%) and cache lookups (0.9%).
One known waste remains. A disk's log interleaves its volumes, so the replay of each volume reads nearly the whole log since the copy joined. Its copying was under 1% of the machine, but it grows with the rebuild's length.

## Timeouts on a slow link

The strict proportion timed out 5 of 758 counters. An owner resent unacknowledged entries after 200 ms plus 100 ns a byte, which assumes 80 Mb/s, and each resend
queued behind the original. On an idle 3 Mb/s link, two puts of 400 KB took 4.8 and 8.8 s instead of about 1.3, and the next small put up to 5.6 s. Any link with a queue over
200 ms had the same feedback. The owner now sends an empty message instead, and resends only when the member reports a gap. A real loss costs one more round trip.

That did not end the timeouts: the next run had 5 of 1,095, in two bursts. Heartbeats leave 2.3 Mb/s, so the largest photo alone takes 2.2 s, and the senders' minimum windows
take a share beside it. That was only part of it.

A client resends a slow commit to the other site, whose coordinator sends the photo back across the link, and repeated it after 0.3, 0.9 and 1.9 s. It now sends a probe on the same connection, and resends only if the owner lacks the prepare.
One pair at 3 Mb/s and 4 tx/s, seven times the scale's load so that 500 s hold 20 photos, with the same seed: 96 of 2,017 counters timed out before, and 10 of 2,018 after. The client's one duplicate remains.

## The minimum round trip drifts

A light load never empties the queue, so each new minimum includes part of the standing queue. *Model*, 100 Mb/s with 1 Mb/s live, over 40
minutes: the median queue grew from 1.3 to 5.9 ms with 4 senders, and from 5.3 to 15.3 ms with 24. All senders now pause for the same 200 ms of
each minute, and it levels off at 1.5 and 8.0 ms. The drills were too short to show this.

## Result

On 32 vCPUs the standard drill gives 1.17x and 1.14x in 227 and 214 s; before, on 16, it gave 1.61x and 1.70x in 294 s. The machines differ and
the versions were not alternated, so the changes' shares of that are unknown. One benchmark on a contended host (1,048 s of vCPU wait) had a healthy p99
of 146 ms and 153 ms in the rebuild, against 61 ms afterwards, with 69% of the spare link.

### Runs before the last measurements

All at 3 GB on 22 of 32 vCPUs, while other work used the rest. The ratio moves with that work: it raises the healthy p99 or the rebuild's, whichever it meets.

| Build | Run | Healthy / rebuild p99, ms | Ratio | Spare link used | Full redundancy |
|---|---|---|---|---|---|
| 2e84e63 | `constant-link`, two copies | 35.9 / 43.8 | 1.22 | 92% | 210 s |
| 4d8e4dc | `halved-link`, one copy | 30.9 / 42.1; 76.4 / 86.1 | 1.36; 1.13 | 98%; 89% | 401 s |
| Larger fragments and direct photos | `constant-link`, two copies | Stopped: 0.4 cores of steal, and a p50 of 20 ms | | | |
| And the shorter pause | `constant-link`, two copies | 33.8 / 38.8 | 1.15 | 92% | 207 s |
| The same | `constant-link`, one copy | 30.6 / 36.2 | 1.18 | 95% | 200 s |
| The same | `halved-link`, two copies | 33.5 / 41.2; 76.4 / 87.0 | 1.23; 1.14 | 96%; 87% | 426 s |
| The same | Pacing off, two copies | 33.1 / 23% refused | | 95% | 258 s |

The CPU budget had not regressed the rebuild's speed; the 37% came from the contended host. With the link and load of scale 1/100 (8 vCPUs), the same build had a p99 of 29.1 ms before, 25.6 ms during and 19.2 ms after
the rebuild, which is 1.33x of the lower. One transaction in a hundred has a photo, so at 20 tx/s p99 lies on the edge between the two kinds.

### The last measurements

They were spoiled. From the minute that commit 1e07f7d was built, the hypervisor withheld up to 20 of the machine's 32 cores, with pauses of under a minute. The healthy p99 rose as high as 330 ms. [The table below](#standard-scale) lists
those runs; one more with two copies was stopped 30 s into its rebuild, at a p50 of 293 ms. The runs with `halved-link`, and the one without pacing at one copy, were dropped to wait for a quiet interval. The last quiet run, of 4833c89 with 1,200 MB and one copy,
gave 1.18x and 93%. The 3 Mb/s run shared the machine with the others, on three cores of its own.

## Fixed rate and no pacing

At 1,000 tx/s, a fixed 70 Mb/s per node gave a p99 of 57 ms and used 83% of the spare capacity; the delay law gave 53 ms and 85%. They
are equal within the noise when the rate is chosen to fit. The delay law is the default because it needs no such choice: it followed a
halved link, where 140 Mb/s would not fit. Without pacing, p50 was 126 ms and p99 350 ms.

## Resuming after a crash

A target node that restarted was replaced for good, because only a disk that had once been in sync counted as expected back.
`drill resync --scenario target-crash` sent 382 MB for 269 MB stored. The map now records the epoch in which a partial copy began,
and the oldest partial copy displaces its replacement: 250 MB for 262 MB.

## Results of the window pacer (moved from the manual on 2027-01-08)

Each row is one run with modelled SSDs and a 4 ms round trip, on AMD EPYC virtual cores. Every history was correct. Bold figures miss their bound.

### Standard scale

Data 1/10,000, compression 200, 200 Mb/s and 2,000 tx/s, with 8 nodes on 22 of 32 cores. The lab keeps about 12 of them busy. With fewer, or when the
hypervisor withholds them (steal), the drill measures the scheduler.

```sh
twinstore-lab drill rebuild-storm --scenario constant-link --disk-mode modelled --phase-duration 12 --copies-per-site 2
twinstore-lab drill rebuild-storm --scenario halved-link --disk-mode modelled --phase-duration 20 --copies-per-site 2
```

The latest runs without steal are of commit 33af998, where a keyspace failed back at two thirds. The first row is of a build with the same pacing, a few commits earlier.

| Run | Copies | Healthy p99 ms | Rebuild p99 ms | Ratio | Spare link used | Full redundancy | Failed counters |
|---|---|---|---|---|---|---|---|
| `constant-link` | 2 | 33.8 | 38.8 | 1.15 | 92% | 207 s | 0 |
| `constant-link` | 1 | 30.6 | 36.2 | 1.18 | 95% | 200 s | 0 |
| `halved-link`, first half | 2 | 33.5 | 41.2 | 1.23 | 96% | | 0 |
| `halved-link`, second half | 2 | 76.4 | 87.0 | 1.14 | 87% | 426 s | 0 |
| `constant-link` with `--extra-topology 'control.resync_pacing = "off"'` | 2 | 33.1 | p50 is 284 | | 95% | 258 s | 116,300 of 516,838 |

The runs of commit 1e07f7d had 19 cores of a contended host, except the last. They show what a shortage of CPU does: the rebuild yields and still finishes, and admission control refuses some counters.

| `constant-link` | Steal, cores | Healthy p99 ms | Rebuild p50 / p99 ms | Spare link used | Full redundancy | Failed counters |
|---|---|---|---|---|---|---|
| Two copies | 3.0 | 61 | 24 / **682** | **72%** | 260 s | **0.5%** |
| Two copies | 3.0 | 49 | 29 / **593** | **60%** | 304 s | **0.2%** |
| Two copies | 5.1 | 330 | 32 / **1,410** | **62%** | 294 s | **1.0%** |
| One copy | 3.5 | 33 | 20 / **784** | **81%** | 229 s | **0.5%** |
| One copy | 10.6 | 63 | 128 / **failed** | **39%** | 438 s | **8.1%** |
| Two copies, pacing off | 7.7 | 849 | 427 / failed | 89% | 258 s | 37% |
| Two copies, 400 MB, 4 nodes, on a machine of 8 cores | 0 | 39 | 21 / **54** | **51%** | 68 s | 0 |

### Strict proportion

At compression 1 a rebuild takes over six hours, so neither run is a whole rebuild at that proportion. Both are of commit 1e07f7d, with 4 nodes and one copy per site.

| Link and load of data scale | What ran | Steal, cores | Healthy p99 ms | Rebuild p99 ms | Spare link used | Failed counters |
|---|---|---|---|---|---|---|
| 1/100: 100 Mb/s, 20 tx/s | A whole rebuild in 368 s, but of 4 GB instead of 300 GB | 0.3 of 8 | 18.2 | 19.4 (1.06x) | 97% | 0 of 7,494 |
| 1/3,333: 3 Mb/s, 0.6 tx/s | The first 30 minutes of 9 GB, about a twentieth | 6.4 of 32 | 147 | **185 (1.26x)** | 96% | 0 of 1,102 |

```sh
twinstore-lab drill rebuild-storm --scenario constant-link --disk-mode modelled --copies-per-site 1 --nodes-per-site 2 --disk-groups 2 \
  --log-retention-mib 32 --data-mb 4000 --link-mbit 100 --rate 20 --connections 38 --phase-duration 360
twinstore-lab drill rebuild-storm --scenario partial --disk-mode modelled --copies-per-site 1 --nodes-per-site 2 --disk-groups 2 \
  --log-retention-mib 32 --data-mb 9000 --link-mbit 3 --rate 0.6 --phase-duration 200 --duration 1800 --wait-timeout 2400 --connections 8
```

Photos and heartbeats do not shrink with the scale. At 3 Mb/s heartbeats take a quarter of the link, and a 600 KB photo needs 2.2 s of the 3 s timeout. One transaction in a
hundred has a photo, so in both runs p99 depends on a handful of photos.

### Bytes resent

Commit 1e07f7d, 2,000 tx/s on 8 cores, with at most 0.5 cores of steal:

```sh
twinstore-lab drill resync --data-mb 400 --nodes-per-site 3 --disk-groups 3 --disks-per-node 1 --disk-mode modelled --phase-duration 4
```

| Scenario | One copy per site | Two copies per site |
|---|---|---|
| `short-outage`: sent / changed | 1.11 | 1.14 |
| `target-crash`: sent / stored | 1.04 | 1.03 |
| `source-crash`: sent / stored | 1.00 | 0.99 |
| `disk`, `disk-group`: link bytes | not bounded | 0 of 217 and 220 MB copied |

### Misses

- **No standard run of commit 1e07f7d met the bounds,** and none had its cores to itself. `halved-link` has not run on it.
- **`halved-link` with one copy per site has not passed.** Its only run at 3 GB (4d8e4dc) gave 1.36x and 1.13x. The changes aimed at that first half came later.
- **Pacing off has not run with one copy per site** at this scale.
- **When CPU is short, the rebuild yields, and misses the bound on link use.** p99 may still exceed 1.25x.
- **The 3 Mb/s run misses the bound on p99,** against a baseline of only 143 transactions. Two large photos in a row can still cause timeouts there.

## The data path and the pacing rules

This describes release 0.3.0. It stood in `docs/rebuild.md`, which keeps only what an operator acts on.

The source exports a volume in sorted, compressed, checksummed chunks of 2 MiB. The target writes them to files and ingests those, without buffering or compaction.
The steps overlap: the source reads one chunk ahead, and the target fetches the next while it stores one.
Threads of low priority do the reading, compression, TLS and writing, on their own connections to the peers' usual ports. The event loop only starts and finishes each chunk.

A disk that returns after the log was trimmed gets only the records that changed, and 2 bytes for each other one. It takes those from its old copy, and checks them against a digest in each chunk.
It rewrites the volume's small records, and links the files of its large values. It starts only if a whole second copy would fit. A disk that is short of space [catches up one copy at a time](../../docs/disks.md).

One copy of a volume crosses the link. Its site's second copy is made from that one as soon as it is complete, while other volumes cross.

| Topic | Behaviour |
|---|---|
| Order | Commit logs, then the fewest full copies, the fewest sites, the highest repair priority, the shortest gap, and copies that failback waits for. Volumes finish one after another. |
| Repair priority | `twinstore keyspace set-repair-priority licences high` mirrors that keyspace again before those that are `normal`, the default, or `low`. Keep images in a keyspace of their own, and make it `low`. Each source orders only its own copies, so one that has finished a priority goes on to the next before the others. |
| Targets | A node runs 16 fetches across the link, 16 inside its site and 16 replays of its own logs, with at most 3 of each on one disk. It changes to another source whose queue is under half as long. |
| Slow targets | A node lags if it needs another 5 s or more, and is slow or stores chunks more slowly than they arrive. Its pending new copies then move to nodes with under half of its backlog. Rebalancing later moves copies back. |
| Across the link | The sources' windows together hold about one round trip of the link. Each acknowledgement releases the next fragment, so a burst of live data stops the repair within a round trip. From idle it reaches 10 Gb/s in about 2 s. Sources converge to equal windows, and take over the share of one that finishes. |
| What counts as a queue | In two intervals in a row, the shortest round trip of all heartbeats and fragments exceeds its recent minimum by a sixteenth, plus 0.5 to 4.5 ms for jitter. The windows then shrink until it is gone. A slow peer and a short pause do not count. A longer route costs a few seconds. |
| Inside a site | Each source sends 6% below the rate at which the site's heartbeats last took 1 to 3 ms longer, and at least 64 MB/s. It probes upwards about every 3 s. |
| CPUs | The threads that export and store work in bursts of 0.2 ms. After each they pause four times as long as they have lately waited for a CPU. Together they keep a third of a CPU in each node. |
| Yielding | While counters wait for admission or are refused, or a last copy is being repaired, a node runs one fetch of each kind for all other volumes. Batch work and reports [yield to repairs](../../docs/admission.md). |
| Yielding the link | While the link is full and counters are slow, wait or are refused, each source halves its window every 50 ms, down to one fragment. The link is full if live data waits to be sent, or fragments take 20 ms longer than the round trip. Counters are slow above a mean of 100 ms plus two round trips. |
| Snapshots | They omit the records written since the copy joined, which its own log holds. |
| Crash | A copy resumes, and loses at most 16 MiB plus a fifth of its progress, or 80 MiB. A restarted target displaces the disk that replaced it. |
| Failback | After a site outage, a keyspace returns home once that site has a full copy of three quarters of its volumes. Until then the other site carries its load. |
