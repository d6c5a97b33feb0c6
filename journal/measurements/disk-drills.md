# Slow, hung and silently failing disks

**Problem.** The detection rules had only met model nodes. `drill slow-disk` and `drill silent-loss` run them against real processes.

The first series: one 8-vCPU VM, 8 nodes, 16 modelled SSDs, 400 connections, 300 MB (data scale 1/100,000, time compression 2,000), 200 Mb/s,
2 ms round trip. Each figure is one run. The history checker found no anomaly in any run that reached its read-back.

## What the drills found

- **A disk 100 times slower was evicted after 2.5 s**, past the 2 s goal, because a verdict needed 2 s of evidence. It now needs 1 s. A
  modelled SSD then syncs in about 20 ms, below the 30 ms floor, so a second rule has a floor of 8 ms and a factor of 20. The two changes
  were not measured separately, and neither has been tuned on hardware.
- **Idle disks kept their old latency in the median.** When all disks slow down under a light load, that would evict the busy ones. This
  was found by reading; a controller test now covers it. Only disks that synced in the last 0.5 s count.
- **A corrupt disk failed five times in turn**, once for each damaged log segment, and each failure restarted the rebuilds on it. A disk
  with confirmed damage now verifies all its files before it reopens. Full redundancy took 54 s before and 32 s after, with other changes in between.
- **Three mistakes in the drill.** `all-slow` began its exemption from the success rate one phase late. An infinite healthy p99 satisfied
  the ratio. The baseline directly followed the preload, and its p99 was above that after the fault, so the ratio passed too easily.

## Review of the three changes to the drill

Model-written, by a model that did not write the changes, from the diffs and the requirement: p99 back within 1.25 times in 2 s, and no eviction when all
disks slow down.

| Change | Verdict |
|---|---|
| An infinite healthy p99 fails the ratio (51019a7) | Stricter. Accepted. |
| The baseline follows a warm-up (c590fb8) | Stricter in nearly every run. Accepted. A stall in the baseline still eases the ratio, so results give both p99s. |
| `all-slow` is exempt from the gap and success bounds from the fault on | **Weaker.** The requirement sets no success rate, and disks that slow may not carry the load. But nothing after the fault was judged, so a cluster that stopped serving and evicted nothing passed. The gap bound now holds throughout, and the success bound from 2 s after the disks recover. |

## The first series, at 2,000 tx/s

**This machine is out of CPU at this rate, so the latency goal is not shown.** With no fault, counter p50 was 68 to 1,203 ms, and p99 0.4 s or more.

| Scenario | Copies | Measured | Result |
|---|---|---|---|
| `slow` | 1 | evicted in 1.34 s | passed, against the early baseline |
| `slow` | 2 | evicted in 1.46 s | failed: 93.9% succeeded, with refusals during the rebuild |
| `hung` | 1 | gap 0.40 s | failed: gap |
| `hung` | 2 | gap 0.79 s | failed: gap, and no finite healthy p99 |
| `all-slow` | 1, 2 | no epoch changed; with two copies 7% of counters were refused meanwhile | passed |
| `three-disks` | 1 | shown after 0.24 s (idle), 0.32 s (corrupt), 0.14 s (busy) | failed: 74.6% succeeded |
| `three-disks` | 2 | 0.19, 0.08 and 0.13 s; 7 last copies repaired in 2.2 s, the other 49 in a median of 7.0 s | passed |
| `unread-corruption` | 1, 2 | shown after 0.11 s | passed |

No sample of the status overstated a copy count, and every last copy was critical and reached the webhook. The fault damages every
file, so the corruption times are a best case: one damaged block can wait for a whole scrub interval.

Earlier builds: `hung` passed once with two copies (gap 0.27 s), and so did `slow`. With four nodes of four disks the event loops saturated, and
a rebuild took over 120 s. In one series with one copy, the host was contended; three of five scenarios collapsed before any
fault, to between 1% and 11% of the offered rate, and all five failed. [The collapse](#the-collapse) has the probable cause.

## The first series, at 500 tx/s

`three-disks` passed at both copy settings. With the early baseline:

| Scenario | Copies | Evicted after, s | Gap, s | Counter p99 before / after, ms | Result |
|---|---|---|---|---|---|
| `slow` | 1 | 1.19 | | 31.8 / 45.1 | failed: 1.42 times |
| `slow` | 2 | 1.20 | | 55.0 / 25.8 | passed |
| `hung` | 1 | 0.31 | 0.28 | 33.1 / 37.7 | passed |
| `hung` | 2 | 0.24 | 0.24 | 27.4 / 22.0 | passed |

With one copy, an eviction leaves volumes on their last copy, so their rebuild starts at once and falls into the measured phase. That is
the likely cause of the miss; it was not confirmed.

With the corrected baseline, on a later build. Latency without a fault was 1.4 to 4 times that of the runs above; whether the host or the
build caused that is not known. **The goal of a 0.3 s gap is not met reliably.**

| Scenario | Copies | Evicted after, s | Gap, s | Counter p99 before / after, ms | Result |
|---|---|---|---|---|---|
| `slow` | 1 | 1.28 | | 44.6 / 71.3 | failed: 1.60 times |
| `slow` | 2 | 1.41 | | 192.8 / 117.2 | passed |
| `hung` | 1 | 0.50 | 0.33 | 53.9 / 105.1 | failed: gap, and 1.95 times |
| `hung` | 2 | 0.37 | 0.37 | 109.3 / 93.2 | failed: gap |

## The second series

One 8-vCPU VM at 2,000 tx/s, with four or six nodes instead of eight. Old and new builds did not alternate, and the host's load varied, so only
large differences count. [Later figures](#results-of-1e07f7d-and-earlier-moved-from-the-manual-on-2027-01-08) follow.

### The collapse

Six of six runs with one generator thread collapsed before any fault, with a quarter to a half of the CPU idle. Minutes later the same command ran normally.
Forty busy processes for 4 s reproduced it: the rate stayed below 5 tx/s for the remaining minute, with the nodes 18% busy and the generator's thread saturated
in dials, handshakes and `malloc`. The C++ client closed a connection at each timeout, and the replacements caused the next timeouts. With two threads it recovered
in 6 s. Since the client keeps such connections and the lab uses jemalloc (11799c9, 7480956), one thread recovers too. The first series kept no profile, so its three
collapses match this one only by their symptoms.

### Hung disks

Eviction came 0.23 to 0.25 s after the fault: 150 ms of stall, the wait for a periodic report, and one more to confirm. Now the node reports every 20 ms from
100 ms on. With four nodes and two copies the gap fell from 0.31 s to 0.20, 0.23 and 0.29 s.

**That made `all-slow` evict, in both runs with two copies.** At 5 MB/s a photo takes 140 ms, and a backlog longer, while the peers finish small writes. The old
threshold had passed its one run. The report now carries the write's size, and the limit is 16 times the site's median latency per 256 KiB, instead of 8 times
and at most 1 s. The next eight runs with two copies evicted nothing.

### Slow disks

In one run the backlog of 1.25 s behind the slow disk took 2.5 s to drain, and p99 was 947 ms. The period of evidence now shrinks with the excess, to 0.4 s,
and eviction takes 0.6 to 0.7 s. A minimum of 0.3 s evicted busy disks in the model, because idle peers still counted with their old latency; they now count for
0.3 s.

With one copy the evicted disk's volumes are rebuilt over the link during the measured phase. With four nodes:

| Resync | p50 before / after, ms | p99 before / after, ms |
|---|---|---|
| Fixed, 1 Mb/s a node | 18 / 23 | 73 / 69 |
| Fixed, 20 Mb/s | 18 / 24 | 67 / 68 |
| Fixed, 40 Mb/s | 15 / 27 | 71 / 79 |
| Paced by delay | 13 / 27 | 43 / 68 |

The pacer fills the link, and on eight shared cores the CPU for that delays every process. At 1,000 tx/s the ratio was 1.10. Holding the rebuild back would
pass the drill, but would prolong the time on the last copy, so it was not done.

### Last copies

With two copies per site, `three-disks` failed its order of repair in two of three runs: the last copies took 2.1, 3.9 and 5.0 s, and the others a median of
1.8, 4.2 and 3.6 s. Priority held only within one target disk, and local repairs took the CPU from those that cross the link. Now every disk slows its other
repairs to one fetch a second while any last copy is repaired: 1.6, 1.4 and 1.5 s against 3.5, 2.9 and 3.1 s. Other changes landed in between. A complete
pause was rejected, because one stuck repair would then stop all others.

## With the CPU budget

Before it, p99 after / before was 1.29, 1.13 and 1.03 for `slow` with one copy on 32 idle cores, and 1.30 with two. On 8 cores with one copy it was 1.64, 1.58 and 1.26.
`silent-loss` failed 3 of 6 runs on a saturated machine, each because only 97-98% of counters succeeded; none overstated a copy count.

With a fifth of the time as a node's only minimum share ([pacing](../decisions/resync-pacing.md#short-of-cpu)), one copy gave 1.20 and 1.13 for `slow` on 8 quiet cores, and 1.06 and 0.93 for `slow` and
`hung` on 13. That share was too small to finish a large rebuild. With the larger one, on busier hosts, three of four one-copy runs missed (1.31 to 1.54).
The builds did not alternate, so the share's part in that is unknown.

## The ratio without a fault

On a quiet machine (a177fad, one copy), `slow` gave 1.20, and `hung` 1.36, 1.15 and 1.33. As a control, a temporary build skipped the fault. Its four runs gave 0.96, 1.07, 0.99 and 1.17: a 10 s phase
holds about 200 photos, and the largest few set its p99.

One traced `hung` run split the phase into half seconds. The repair ended 1.5 s into it. Two intervals before that had a p99 of 46 and 33 ms, against 27 and 20 ms in the control. The other 17 were
like the control's. So the fault adds about 0.15 to the ratio, through the repair of last copies across the link while the other site owns them, and sampling adds up to as much again. The drill was not changed: longer phases would
reduce the noise, but would also dilute the fault's effect.

## Results of 1e07f7d and earlier (moved from the manual on 2027-01-08)

The [drills](../../docs/lab.md#slow-disk) ran at 2,000 tx/s on modelled SSDs, with 300 MB, 200 Mb/s and a 2 ms round trip. Every history was correct, and no status
overstated a copy count. Bold figures miss their bound.

They used the default topology on 18 to 22 AMD EPYC virtual cores. Each figure is one run.

```sh
twinstore-lab drill silent-loss --copies-per-site 1
twinstore-lab drill slow-disk --copies-per-site 1
```

`silent-loss` passed at commit 1e07f7d, while the hypervisor withheld 4 to 6 cores:

| Measure | Bound | One copy | Two copies |
|---|---|---|---|
| Longest time to show a failed disk, s | 1 | 0.14 | 0.23 |
| Longest time to show corruption, s | 30 | 0.66 | 0.11 |
| Last copies repaired / median of the others, s | first | | 0.6 / 2.3 |

The corruption fault damages every file; a single damaged block can take a whole scrub interval to find.

`slow-disk` judges latency, so it needs a host without steal. The latest such runs are of earlier commits:

| Measure | Bound | One copy, a177fad | Two copies, 33af998 | One copy, 1e07f7d, 7 cores of steal |
|---|---|---|---|---|
| `slow`: eviction, s | 2 | 0.71 | 0.55 | 1.65 |
| `slow`: p99 after / before, ms | 1.25x | 30.0 / 25.1 | 28.2 / 27.1 | 311 / 669 |
| `hung`: p99 after / before | 1.25x | **1.36**, 1.15, **1.33** | 1.09 | **over 1% failed, before the fault too** |
| `hung`: gap, s | 0.3 | 0.19 | 0.18 | **4.3, and not evicted within 2 s** |
| `all-slow`: volumes reconfigured | 0 | not run | 0 | 0 |

With one copy, the evicted disk's volumes are on their last copy, and their rebuild fills the link for the first 1.5 s of the measured phase. With no fault at all the ratio
was 0.96 to 1.17 ([journal](disk-drills.md#the-ratio-without-a-fault)).
