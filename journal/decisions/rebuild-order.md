# The order and the sources of a rebuild

Model-written. The labs ran on 10 CPUs of a machine at a load of 40 to 200, with modelled disks and a link of 1 Gb/s and 4 ms. *Real-time* runs had the whole lab under `chrt -r 1`, which keeps other programs
off its CPUs, but also ranks its repair threads like the rest. Every lab history passed the checker. The old version is `e47858ed`.

## Second copies ended late

A second copy starts when its site's first is in sync. A target fetches 16 volumes at a time, and each source served its replies in turn, so those volumes finished together.
In a timeline of 2 GB on 3 nodes a site, no volume was complete for the first 9 of 22 s, and the site then had to copy at twice the link's rate. The last wave has no link traffic to hide behind. At 30 TB it has 112 GB a node.

| Option | Verdict |
|---|---|
| Fewer fetches for each target | Not built. Sources then run dry, and the remaining volumes still finish together. |
| **A source sends chunks in the order of their volumes** | Chosen. Targets start them in that order too. The other fetches only keep its queue filled. It changes no message. |
| Forward each chunk to the second copy | Not built. It would save that copy's export, about 45% of the target site's repair CPU for JSON, and the last second. But inflow comes in bursts, so a copy of 7 GB needs backpressure from the second copy to the first. A slow second copy would then delay the site's only one. |

| | Old | New |
|---|---|---|
| Simulator: share of the link's bytes sent when a third of the first copies are complete | 78% | 37% |
| Real-time lab, one wave of 16 volumes a node, 1.5 GB: seconds, with a limit of 12.9 | 19.1; 19.6 | 16.7; 16.5 |
| Its counter p99 in ms, against about 11.5 afterwards | 17.3; 20.3 | 20.8; 20.5 |
| 48 machines: from the link's last full seconds to the end | 15 to 18 s | About 2 to 5 s, in two runs that also had [the new window](congestion-window.md) |

```sh
twinstore-lab drill rebuild-storm --scenario constant-link --disk-mode modelled --data-mb 1500 --link-mbit 1000 --link-rtt-ms 4 \
  --nodes-per-site 3 --disks-per-node 6 --disk-groups 3 --volumes 16 --rate 500 --lookup-rate 500 --phase-duration 3 --correctness-only
```

With several waves of small volumes the gain is small, because the waves drift apart: 22.7 against 21.5 s for 2 GB in 72 volumes. On 6 machines a site, the old tail was only 3 to 5 s.
So the waves may not explain all of the 15 s on 48 machines.

**Costs.** A target now receives in bursts of twice its mean rate and more. A reply can wait behind whole volumes, so its rank can be outdated. The first version therefore applied a raised repair priority late,
and a target now repeats a fetch whose rank has risen. A waiting fetch also counts against its node's limit while repairs yield to counters.

## Slow sources

A target chose its source for each chunk by the sources' send queues, and then waited for as long as notices came ([F28](../bugs/bug-F28-starved-source-stalls-a-rebuild.md)).

| Fault, in `SiteRebuildTest` | Change | Seconds without it | With it |
|---|---|---|---|
| One of three sources takes 4 s to read a chunk. Its queue is empty, so it was the first choice. | The reported delay includes the recent time to read. | 61 | 12 |
| One source's acknowledgements are 2 s late. | A waiting fetch moves to a source with under half the delay. The snapshot keeps its position. | 44 | 14 |

The interval between a copy's moves doubles. Otherwise a chunk that is slow on every source would move forever, since the source that it has left looks idle.
The move depends on a true report. With `LinkWindow`, which reported the rate that it allowed, the second row took 47 s without moves and 56 s with them.

In a real-time lab with one of five sources and one of five targets stopped 85% of the time, 2.4 to 2.6 GB took 36.6, 31.6 and 26.9 s before, and 29.9, 31.9, 27.5 and 27.3 s after. That is within the noise.
The last 2 to 4 s were the slow target's second copies, in both directions. Fetching those across the link was not built: [moves](repair-moves.md) already bound them to a few volumes.

## Work that delayed a rebuild

| Finding on 48 machines | Change | Cost |
|---|---|---|
| One run fetched 24 GB more than two copies. We infer that each completed volume was then rebalanced in the intact site. | No move for balance starts while a degraded volume has a syncing member. | A node that was added waits for the repair. |
| A node's eviction for a second left 170 last copies. Any last copy limited every node to one fetch per path, and the link fell to a third. | That limit is gone. Sources send a last copy's replies first, and targets do not count safer fetches against it. | A last copy gets only its sources' shares of a full link, and shares its target's disk. |

Neither was measured by itself. About 1 s passes from the nodes' start to the first byte: the start, a disk's wait until it counts as stable, and a planning interval. That was left alone.

## Counter latency

**With idle CPUs, the link's queue is nearly the whole cause.** Photos are 1% of the lab's transactions, so they set its p99, and each needs several round trips. One real-time run each, with the old window:

| p50 / p99 in ms | Healthy | Rebuild |
|---|---|---|
| Commit without a photo | 5.8 / 7.3 | 7.9 / 11.7 |
| Commit with a photo, p50 | 12.8 | 18.7 |
| Transaction | 6.7 / 12.1 | 8.9 / 19.4 |
| Transaction, at a fixed rate that leaves no queue; the link was full only for the first third | 6.8 / 12.4 | 6.8 / 14.6 |

Of 10,571 commits without a photo, 11 took over 15 ms. So new epochs, failback and ingestion together stall about 0.1% of them. Modelled disks cannot show a file system's syncs; on 48 machines the median sync rose by about 0.3 ms at most.

**With busy CPUs, `share_cpu()` earns its cost.** The variants alternated each second inside the same rebuilds, which cancels most of the machine's noise. Commit p50 / p99 in ms:

| | JSON, 3,500 commits each | Photos, two rebuilds |
|---|---|---|
| As released | 10.8 / 31 | 13.5 / 37; 15.4 / 39 |
| Without `share_cpu()` | 16.3 / 56 | 14.8 / 35; 16.1 / 41 |
| With it, and a time slice of 0.1 ms for the loop and the disk threads | 9.5 / 26 | 13.6 / 32; 13.7 / 36 |
| The short slice without it | 15.3 / 54 | 15.0 / 39; 15.5 / 57 |

The short slice (`sched_setattr`, Linux 6.12) looked like a gain of 15%. It did not repeat with 15,000 commits each: 31.6 ms by default, 31.1 with 0.1 ms, and 34.6 with 0.5 ms. It was not adopted.

`share_cpu()` stays. Its price appears where other programs fill the CPUs, even at the lowest priority, because a node's repair then falls to a third of a CPU. Seconds for 1 GB on 4 nodes a site, one run each:

| | Photos | Random records | JSON |
|---|---|---|---|
| Empty site, with and without `share_cpu()` | 12.8; 12.5 | 11.7; 12.9 | 19.3; 8.2 |
| Empty site, old and new order | 12.6; 12.2 | 16.6; 19.2 | 16.2; 15.9 |
| One of two disk groups, old and new order | 4.2; 5.0 | 13.3; 14.1 | 14.0; 14.3 |

The load changed between these runs, so only the factor of 2.4 for JSON means something. zstd takes over half of the repair threads' time for JSON. For photos, copying memory is 29% of the bulk thread's time. Neither was reduced.

**What remains** on 48 machines is that the targets' loops wait for a core 20% of the time, against 7%. The repair adds 15% of those machines' CPU time, and the virtual network another 7%.
