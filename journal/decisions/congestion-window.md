# One congestion window, which probes for its base delay

Model-written. It replaces [the repairs' window](link-window.md) and that of [paced reads](paced-reads.md). The figures and rules for transfers are those before [`TransferWindow`](transfer-window.md).

## Problem

Both windows took all delay above a remembered minimum for a queue. So a longer route stopped large reads ([OT9](../bugs/bug-OT9-latency-rise-fails-large-reads.md)),
a starved source stopped sending ([F28](../bugs/bug-F28-starved-source-stalls-a-rebuild.md)), and on 48 busy machines repairs left 15 to 70% of the link idle although it had no queue.
There the shortest round trip was 1.2 to 2.5 ms, and the median 4.7 to 6. On a quiet machine the opposite held: the repairs' window kept a mean queue of 2.1 ms, which was the whole rise of the counters' p99.

## Design

| Part | Rule | Why |
|---|---|---|
| Probe | At each multiple of 256 ms on the `ElapsedClock`, every window shrinks for two round trips, to 80% (transfers: 50%) of what fits if all excess delay is a queue. | One sender of 24 cannot drain a shared queue. The clock already exists, so the protocol is unchanged. |
| Base delay | The minimum since the last probe, or the median result of the last five probes if that is up to 10 ms higher. A rise by over half needs 0.5 to 1 s without a shorter sample. | A base that is too high falls with each probe, so senders cannot raise each other's. |
| Tolerated queue | 0.25 ms (transfers: 25 ms) and a sixteenth of the base, or twice the jitter beyond 1.5 ms. It is scaled by the site's mean rate over the sender's own. | The scaling gives fairness without pulling fast senders down. |
| Increase | With each acknowledgement, in proportion to the unused tolerance. It accelerates, and an idle window starts at the highest gain. | |
| Decrease | Once in a round, if three rounds and four samples all exceed the limit. | A photo or one pause is no queue. |
| Floor | Half of the site's mean rate. | The others would see a real queue too. |
| Targets | A repair's window is shared by two targets of equal rank. | One's acknowledgements keep it moving while the other pauses, or waits for a retransmission. |

The probe follows the ideas of BBR's ProbeRTT and LEDBAT++'s slowdown, from memory. Kernel timestamps and `TCP_INFO` were not tried: a hypervisor's pause stops the kernel too, and the lab's emulator ends each TCP connection.

## The repairs' window in a model

The real pacers on a simulated link of 100 MB/s and 4 ms with 6 senders, unless stated; one seed. Each cell is the share of the spare capacity used, and the mean queue in ms.
The last three rows replay the round trips measured on 48 machines, with a queue and a fixed share for each of 12 senders.

| Path | Before | After |
|---|---|---|
| Clean, in the first second | 18% | 95% |
| Clean | 100%, 1.4 | 99%, 0.6 |
| Short pauses, and photos of 2 ms | 100%, 2.9 | 98%, 1.1 |
| 2 ms more at full load, 24 senders | 55%, 0 | 99%, 0.6 |
| Jitter with a mean of 2 ms each way | 96%, 2.6 | 90%, 1.3 |
| The same with 20 ms | 0.2%, 0 | 98%, 23 |
| 1% of the segments lost | 100%, 3.2 | 98%, 1.0 |
| Every node paused 40% of the time, 5 ms at once | 97%, 5.0 | 87%, 1.4 |
| One sender alone, paused likewise | 79%, 4.9 | 54%, 0.9 |
| Photos of 24 ms in both directions | 85%, 7.4 | 80%, 4.5 |
| One source delayed by 8 ms, 90% of the time: its share of the mean | 1% | 64% |
| Measured: median 4.7 ms | 31%, 0.1 | 79%, 1.6 |
| Measured: median 6 ms, 3% over 24 ms | 8%, 0 | 59%, 1.5 |
| The same, and three starved machines | 5%, 0 | 56%, 1.8 |

The model is harsher than the machines. On the noisy paths the new window needs 3 s or more to reach these rates.

## On real clusters

Single runs on 48 machines with 10 Gb/s, whose noise differed. Plain TCP carries about 1,300 MB/s.

| Window | MB/s | The link's median round trip: healthy; rebuild, ms |
|---|---|---|
| Before | 513 in the first 5 s, then 390 to 1,110 | 5.6; 5.5 |
| cbcff2d1, which tolerated twice the whole jitter | 1,031 in the first 5 s, then 1,240 to 1,255 | 4.5; 11 |
| The median of probes, and no allowance for jitter | 1,014 in the first 10 s, then 1,180 to 1,220 | 4.8; 6.3, of which 0.8 also inside a site |

The kept rule equals the last row while the heartbeats' jitter is under 3 ms. Above that, `JitterAndPausesAreNotLoad` needs the allowance: ignoring 2.5 ms of jitter gave 77% instead of its 80%.

One pair of lab runs with 6 nodes and 300 Mb/s gave a link queue of 0.7, 1.7 and 4.6 ms at p50, p90 and p99 for cbcff2d1, against 1.5, 7.8 and 26 before. The link carried 245 Mb/s in the second second, against 120.

## What each part gains

Each was measured against the variant of its time.

| Change | Effect |
|---|---|
| The median of probes, instead of their minimum | Measured path: from 11 to 97%. |
| Two targets | With 1% loss, the queue falls from 3.2 to 1.2 ms. With paused receivers, from 4.9 to 2.4 ms. |
| Counting a reply's short last fragment as a whole one | One sender: from 68 to 99%. The other changes of that step probably did not matter there. |
| Four samples before a decrease, and no window below the minimum rate | `FullLinkRebuildTest`: from 48 to 13 s. The old window took 19 s. |
| A jitter factor of 2; 1; 0 | Measured path: 97%, 5.5 ms; 90%, 2.9 ms; 79%, 1.5 ms. |

## What failed

- **A probe interval of at most 1 s.** With 24 transfers on 200 Mb/s, the queue reached 400 ms, a probe then outlasted the interval, and the senders split into two groups that probed in turn. The queue grew to 700 ms. An interval is now at least 8 mean round trips.
- **No decrease during a probe, and none at its start.** After a fall of the capacity, one sender probed continuously and kept a queue of 300 ms.
- **A rate from the mean round trip, under a window twice as large.** It gained little against the same queue, and with photos it used 66% instead of 97%.
- **A deeper probe, from the mean round trip.** With a queue for each sender it used 71% instead of 93%.
- **A low quantile of the jitter,** to tell pauses from the network's jitter. It collapsed at 20 ms. The bulk threads' jitter is instead capped by that of the heartbeats.

## Costs

- Probes leave about 1% of the link idle at a round trip of 4 ms. Transfers lose 6% at 40 ms, and 10% at 100 ms.
- Transfers that start and stop on a full link make a longer queue than before. With 12 senders of 3 MB on 200 Mb/s, its median and p99 in a model are 93 and 203 ms, against 37 and 76. A sender that is idle at a probe's start does not take part in it.
  A decrease with each very late acknowledgement gave 46 and 96 ms, but under jitter it left 4% of the link instead of 66%. IS2's script has the same counter latency as before (one pair of runs).
  For senders that always have data they are 40 and 72 ms, against 53 and 89.
- If nodes' clocks differed by more than a probe lasts, the queue would level off at about 25 ms (model, 200 ms apart). Nodes of 0.3.0 do not probe.
- A window fills a noisy path only with a queue of about the noise. Pacing just below a measured capacity could avoid that.
