# A sick site

**Problem.** A dead site cost 0.4 s, but one with throttled disks failed 89 to 100% of both sites' commits, and a link below the write rate 54 to 71%.
With 220 ms disks, commits took 60 times as long under `HEALTH_OK`. Disks were compared with their own site, were evicted one at a time onto their equally sick
neighbours, and returned on timers straight into the commit logs. The rule to meet: no partial failure may serve counters worse than the total failure of the same part.

Only the chosen options were built, apart from the wrong guesses below. The others were compared by reasoning.

## Verdict

A suspension needs *harm* (counters are late or refused), *blame* (one site's delay is 8 times its peer's) and a site that can serve alone.

- *Blame alone.* A night's import that fills the link would cost redundancy, and help no counter.
- *Harm alone.* A hot key or a shortage of processors harms counters, and a suspension would add load.
- *Acknowledgement times by site, measured by each commit log's owner.* They mix disks, processors and the network, so they cannot name the cause, and they stop with the mirroring.
- *A disk's mean sync latency.* Only finished syncs update it, so it is late when a disk stalls and stale after a suspension.
- *Chosen for disks: the age of the oldest operation, held for 250 to 500 ms, as the site's lower median.* Single disks are compared with that median, so the two rules meet at half of the disks.
- *Heartbeat round trips, for the link.* They show at most the network's buffer, and cannot tell a queue from distance.
- *Chosen for the link: the age of the oldest unacknowledged byte of a data lane, less the round trip.* It needs no new message. The longest counts, because TCP queues the largest flows first.

The thresholds (250 ms for a tenth of the commits, 50 ms, a factor of 8, 3 s) were chosen before the first run, and not tuned.

## Readmission

- *Members that do not vote.* They would change the evidence that recovery needs, and need their own flow control.
- *Synthetic writes at the real rate.* A second write path, whose traffic only resembles the real one.
- *Chosen: rejoin the volumes and not the commit logs.* No commit waits for a volume's other members, so this is a trial with real writes, and only the planner changes. It also makes the site catch up.

A trial carries about half of the site's final load. So a site can pass and still be too slow, and for 8 s after its return 0.75 s of harm suspend it again.
For a slow link the suspended site's nodes refuse clients, which would otherwise keep sending their writes across it.

## Wrong guesses

- *A site whose disks are mostly evicted needs no evidence of harm.* One of 600 random controller runs, with no client at all, then took 25 s to settle instead of 20. Harm within the last 8 s is now required.
- *The verdict comes before a deep queue looks like a cut.* With one 4 MiB put every 10 s on 3 Mb/s, a commit counts as late only once, so there was no lasting harm. The site was cut off, and
  returned over the idle link, four times in 80 s. A cut that follows 3 s of backlog is now a suspension, and the site leaves once.
- *A trial can end before the catch-up does.* Repairs are paced, so a site that can never catch up shows no backlog. This was changed before it was measured.
- *Every slow disk can wait out its backoff in one place.* That kept out disks whose probes or writes had shown their recovery, and three controller tests failed.
- *The disks' trial is what keeps a slow disk out of the commit logs.* The first test of it passed without it: a disk takes no new copy for 2 s, and was evicted again by then. The trial adds the
  disk that is above its limit too briefly for an eviction, and the one whose stale copy of a log still exists.

## Measurements

The simulator's sweep (`sick_site_test.cc`) has 50 commits a second. These are the failures among about 1,000 commits from 10 s after the fault. With the verdict, none fails at any of its 27 levels.

| Without the site verdict | Failed |
|---|---|
| Link at 80%, 50% and 15% of its load, with a 100 ms buffer | 1,010; 1,008; 1,001 |
| Link at 80% and 50%, with an unlimited buffer, whose queue ends as a cut | 18; 67 |
| Disks at 90% of the write rate | 1. The simulator's throttle does not reproduce the collapse of real disks. |

`drill sick-site --duration 20`, at 570 tx/s on 6 processors of a machine whose load average was 100 to 450. A run has about 5,800 transactions in the fault's first 10 s, and 11,500 afterwards.
All runs of the final rules are listed, with seed 41, or 3 where marked. No history had an anomaly.

| Scenario | Healthy p50, ms | Suspended | Failed: first 10 s | Afterwards | On return | p50 afterwards, ms | Return, s |
|---|---|---|---|---|---|---|---|
| `failed-25` | 34 | no | 0 | 0 | 0 | 35 |  |
| `failed-87` | 8 | no | 0 | 0 | 0 | 8 | 14 |
| `latency-10ms` | 45 | no | 0 | 0 | 0 | 28 |  |
| `latency-70ms` (3) | 8 | no | 0 | 0 | 0 | 131 |  |
| `latency-120ms` | 10 | no | 0 | 0 | 0 | 219 |  |
| `latency-1000ms` | 7 | yes | 4 | 0 | 0 | 3 | 16 |
| `link-3` | 11 | yes | 670 | 0 | 0 | 4 | 17 |
| `link-25` | 8 | yes | 1,581 | 0 | 0 | 5 | 21 |
| `link-90` (3) | 8 | yes | 252 | 0 | 0 | 4 | 8 |
| `link-130` (3) | 9 | yes | 0 | 0 | 0 | 6 | 7 |
| `throughput-10` | 6 | yes | 370 | 0 | 0 | 2 | 17 |
| `throughput-70` | 9 | yes | 4 | 0 | 0 | 6 | 24 |
| `throughput-300` | 10 | no | 0 | 10 | 0 | 46 |  |
| *Short of processors* | | | | | | | |
| `failed-50` | 703 | no | 515 | 0 | 0 | 115 | 4 |
| `failed-75` | 1,277 | no | 41 | 0 | 665 | 105 | 18 |
| `failed-100` | 73 | no | 0 | 0 | 264 | 6 | 34 |
| `latency-40ms` | 537 | no | 0 | 0 | 0 | 150 |  |
| `latency-220ms` | 101 | yes | 630 | 1,069 | 0 | 376 | 30 |
| `link-0` | 123 | no | 27 | 0 | 20 | 33 | 29 |
| `link-60` | 6 | yes | 413 | 963 | 2,114 | 137 | 26 |
| `link-300` | 146 | no | 0 | 78 | 0 | 146 |  |
| `throughput-150` | 52 | yes | 0 | 452 | 0 | 52 | 7 |
| `throughput-800` | 114 | no | 18 | 1,049 | 2 | 193 |  |

The second group ran two labs at once on those processors, partly beside the whole test suite. A healthy p50 of 50 to 1,277 ms shows that, as do the failures of `throughput-800` and `link-300`, which have no
real fault. Nine of the ten failed the drill. On the first build, with seed 1 and one lab on 4 processors, `latency-220ms`, `throughput-150` and `link-60` had no failure afterwards or on return, nor
had `link-3`; `throughput-70` had 14 of 15,303 on return. Four runs with seed 2, beside six test processes, failed 55 to 81% of their healthy phase, and are not listed.

Those nine were then repeated alone on a quieter machine, with the same programs and seed, and all passed: none failed a transaction afterwards or on return, and North returned in at most 16 s. Only `link-60`
failed any in the first 10 s (1,282). That shows the cause of the failures to be the shortage of processors, and does not remove the weakness under [Open](#open).

The original cases: with disks of 0.9 MB/s, no commit failed in 120 s, and North stayed on trial. With 220 ms disks, p50 was 6 ms. `site-failover` was run for correctness only; the simulator's test of a dead site's gap is unchanged.

## Simplification

| | Before | After |
|---|---|---|
| The six detectors | 1,418 lines | 1,343 |
| Their constants | 44 | 21, and 23 in `timing.h`, of which 8 are for sites |
| Comparisons with peers | 6 formulas | `PeerLimit`, and the rule for a hung write |
| Backoffs | 3 | `Backoff`, which sites use too |

The site verdict, its command and the nodes' meter add about 700 lines, so failure detection as a whole has grown. Two rules are gone: a disk's comparison with the other site, and the second limit for fast disks.
The reachability graph, the overload detector and the rule for unstable round trips are unchanged; each has tests that depend on it, and no removal was tried.

## Open

- **A shortage of processors hides blame,** which is right for a suspension and wrong for a trial. In the failed `link-60` run, a backlog of 197 ms inside the sites kept a trial going until the link's was 2.3 s. In
  `latency-220ms`, a trial began although the disks were still slow. A trial should need evidence of keeping up, not the absence of blame.
- Harm that is present for less than half of the time suspends nothing. `throughput-300` lost 0.09% that way, or to the machine's load.
- A commit that takes a slow link for over 3 s can suspend a site, each time that the link has been idle long enough for its return.
- A site whose processors or local network are slow as a whole is not judged.
- A returning site needs up to twice the usual link rate in one direction until failback, so a link with less to spare may keep it out until the load falls.

## Later changes

The first, second and fourth of those points are closed, each with a simulator test; none was run on real processes.

| Change | Reason |
|---|---|
| A suspended site must stay below 125 ms or twice its peer's delay, and no pause excuses it | In the failed run, 197 ms inside the sites allowed 1.6 s on the link. It now allows 0.4 s. |
| Time without harm counts a quarter | Harm in a third of the time adds up. |
| A site's median round trip inside itself is compared with the other's | It covers a slow local network and hosts that withhold processors. A busy event loop pauses for heartbeats, so a surge does not count. |
| The floor is 20 ms while counters are refused | The [counter windows](counter-window.md) hold a commit near 100 ms, so a sick site's delay may never reach 50 ms. This is by reasoning. |

## The rules in release 0.3.0

[docs/failover.md](../../docs/failover.md) summarizes these rules. The constants and exceptions are kept here.

When one site's storage, its nodes or the link hold counters up, the controller suspends mirroring to that site, and the other one goes on in two disk groups:

```text
MIRRORING_SUSPENDED  Mirroring to site north is suspended: most of its disks took 212 ms or more, against 1 ms in site south
```

A site is suspended when all three conditions have held for 3 s. A gap cancels a quarter of its length, so recurring harm adds up.

| Condition | Threshold |
|---|---|
| Counters are harmed | A counter is refused, or a tenth of their commits take over 250 ms. |
| The site or the link is to blame | Its delay is over 50 ms, or 20 ms while counters are refused, and [8 times its peer's](../../docs/failover.md#comparison-with-peers). A disk's delay is the age of its oldest operation, a node's is its round trip inside the site, and a backlog is the age of unacknowledged data, less the round trip. |
| The other site can serve alone | It has a current copy of every volume and commit log and two working disk groups, and it is neither full nor drained. |

So sites that are equally overloaded stay mirrored, and so does a slow site whose counters are on time, which status names as `SITE_SLOW`. For a slow link, the site that would
lose a [link cut](../../docs/failover.md#reachability) is suspended. Unless the cause is storage, its nodes refuse record calls, so that its clients move to the other site.

| Stage | The site | It ends |
|---|---|---|
| Suspended | Takes no writes, and keeps its data. | When its probes have been fast for the [backoff](../../docs/failover.md#returning-to-service). |
| On trial | Rejoins the volumes in 20 steps, and catches up. It is in no commit log and owns nothing, so no commit waits for it. | Once it has caught up, and has been without blame for 8 s, it returns. After 0.75 s with a delay over 250 ms, it is suspended again. In between it gets no further volumes. |
| Returned | Rejoins the commit logs, and fails back. | For the first 8 s, 0.75 s of harm suspend it again. |

A site also returns through these stages if most of its disks were evicted one by one while counters were harmed, or if a backlog of 3 s ended as a link cut.
A suspended site is without blame only while its delay is also below 125 ms or twice its peer's, whatever the load of the machines.
An automatic suspension ends at once when the other site has fewer than two working disk groups.
[`twinstore site suspend` and `site resume`](../../docs/maintenance.md#drains-tokens-and-keyspaces) do the same on request.
