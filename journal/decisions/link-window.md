# A window for repairs across the link

Model-written. It replaced the link's half of the rate in [bulk-transfer.md](bulk-transfer.md), and was itself replaced by [one window for all transfers](congestion-window.md).

## Problem

Counter p99 was 3.3 times healthy during a rebuild on 200 Mb/s, while the rebuild used only 75% of the spare capacity. A photo takes that link for 24 ms. The repair kept its rate meanwhile, with
a round trip plus 40 ms in flight, and its 6% of slack then needed 400 ms to drain the queue. The photos also raised the measured variation, and with it the threshold.

## Options

| Option | Result |
|---|---|
| Keep the rate, and shrink its window to the round trip plus an adaptive 2 to 40 ms | The rate no longer met a queue, so nothing made senders converge. Four of the pacer's eleven tests failed, one with live data 24 s late. |
| **A window of about one round trip, clocked by acknowledgements on the bulk thread** | Chosen. The windows of [resync-pacing.md](resync-pacing.md) had starved because acknowledgements passed busy event loops. Here the signal is the minimum over all fragments and heartbeats. |

In the simulator (5 MB/s, 400 tx/s with photos, healthy p99 36 ms; one seed each, and the p99 varies by about 10 ms between seeds):

| Variant | p50; p99, ms | Link used |
|---|---|---|
| South owns everything, no repair | 12.2; 42 | |
| Threshold with three variations | 19.2; 64 | 92% |
| No variation | 12.7; 39 | 78% |
| Two variations of at most 2 ms | 13.3; 45 | 89% |
| That, and the first decrease leaves 80% (kept) | 14.2; 50 | 90%, against 85% at 50% in the same build |

With equal decreases, 24 senders differed by up to 39%. A step toward the mean in each increase, and fragments that divide the window exactly, brought that under 30%; they were not measured apart.

`drill rebuild-storm --scenario constant-link --data-mb 400 --phase-duration 10 --rate 1000 --disk-mode modelled --copies-per-site 1` on 12 idle cores, one run each, before values were staged. Healthy p99 was 26.9 ms in both.

| | p99 | p99 in each 5 s | Spare capacity used | Time |
|---|---|---|---|---|
| Rate | 89.6 ms | 98, 41, 53, ... | 75% | 37.6 s |
| Window | 43.3 ms | 47, 30, 34, 59, 45, 45 | 92% | 31.0 s |

The 59 ms is the failback. The window has not run on separate machines or at 10 Gb/s.

## Failback

Clients kept their routes for 2 s after a failback, so their calls went through a former owner and across the link. A Get's reply now says when the node is not the owner, and the C++ client then fetches the routes.
In the simulator, 371 reads instead of 878 were forwarded. A wrong guess: it does not change the p99 of a return under a lookup-heavy load (234 ms), where the serving site's CPUs are full.

With this, staged values and the shorter commit, the drill gave 25.3 ms against a healthy 17.0 ms (1.49x), 94% of the spare capacity and 28.6 s. The 5 s of the failback had 29.7 ms.
The gate of 1.25x is missed. The median rises by 2.7 ms and p99 by 8 ms, which is about the window's drain time and threshold.

## Batch work

Repairs used to yield while batch work was shed, and their threads have a low priority, so batch work could starve them. Now a node's batch work and reports may cost no more than a repairing node receives.
Time slices were rejected, because the window needs seconds to grow. So was slowing repairs by the counters' baseline: batch work would then stay at its minimum for a whole rebuild.
