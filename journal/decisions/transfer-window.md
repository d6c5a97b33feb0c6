# A window for transfers that start and stop

Model-written. The problem is [OT14](../bugs/bug-OT14-transfers-queue-on-slow-link.md). `TransferWindow` drives a [`CongestionWindow`](congestion-window.md), whose probes still find the base delay.

## Options

| Option | Verdict |
|---|---|
| A small fixed initial window | Not built. A photo would need five more round trips on a fast link. |
| Heartbeats share each node's window | Not built. It needs the protocol, lags by 50 ms, and tells nothing before the first transfer. |
| The capacity from the spacing of acknowledgements | Not built. A TLS record or a pause delivers several at once, which overstates it. |
| **The capacity from a burst's delay above the shortest heartbeat** | Chosen. Every other delay only lowers it, so its maximum is safe. |

## Rules

| Rule | Why |
|---|---|
| The *share* is 25 ms of the proved capacity, divided by the site's nodes. A window restarts at it after 25 ms without data. | A read of many volumes starts all nodes at once. With a restart after 1 s, the p99 queue of the second row below was 72 ms instead of 28. |
| The minimum is half of the share, from 1 to 32 KiB. | The heartbeats of N nodes take more of the link than N KiB in flight. |
| The tolerated queue is 7 ms, and up to 8 ms more for a small window. | Windows that grow and shrink in proportion never become equal. The former minimum had hidden that. |
| A round trip 50 ms too long halves the window. If a heartbeat confirms it, the window shrinks in proportion. | After a fall from 1,000 to 15 Mb/s, the median queue of the next 10 s fell from 364 to 20 ms. |
| The decreases are reverted if the probes then find a longer base delay. | After a rise of the round trip to 100 ms, the first 4 s used 35% of the link instead of 6%. |
| The event loops' delay raises the minimum and the tolerated queue, and postpones the restart. The heartbeats' jitter beyond 7 ms does the last two. | See below. |

## In a model

One FIFO link, and the real windows. The queue is its median, p99 and maximum in ms; one seed.

| Load | Queue before | After | Link used before; after |
|---|---|---|---|
| 12 senders of 3 MB, 200 Mb/s | 100; 225; 289 | 11; 23; 32 | 100; 98% |
| 12 of 500 KB, 200 Mb/s | 61; 128; 157 | 11; 27; 41 | 99; 96% |
| 8 of 500 KB, 30 Mb/s | 136; 352; 463 | 14; 32; 49 | 98; 95% |
| 8 of 1 MB, 15 Mb/s, of which live data takes 30% | 220; 1,738; 1,835 | 24; 33; 48 | 100; 92% |
| 24 of 1 MB at the same moment, 1 Gb/s | 0; 83; 101 | 0; 24; 34 | |
| 24 of 3 MB, 10 Gb/s | 29; 41; 46 | 9; 18; 23 | 100; 100% |
| 8 of 1 MB, 100 Mb/s and 40 ms | 88; 217; 269 | 4; 28; 39 | 98; 80% |

The rows are from variants before the rule for jitter, which changed their median and p99 by up to 4 ms. A photo on an idle link of 10 Gb/s needs one round trip instead of two.

## The rebuild

`drill rebuild-storm --scenario constant-link --disk-mode modelled --data-mb 800 --link-mbit 500 --link-rtt-ms 4 --nodes-per-site 3 --disk-groups 3 --rate 500 --phase-duration 6`, alternating, with seeds 1 to 3.
It had 8 CPUs of a machine with a load average of 120, so both programs missed the drill's limits, and only a large change would show.

| | Before | After |
|---|---|---|
| Time, s | 22.5; 20.6; 19.0 | 21.6; 21.1; 20.2 |
| Counter p99 during it, ms | 113; 50; 40 | 71; 55; 50 |
| Healthy p99, ms | 67; 36; 34 | 38; 32; 36 |

## What failed

- **Nodes that wait for a processor.** Their heartbeats are late too, so each pause passed for a long queue, and at 1 KiB a transfer of 3 MB took 27 s instead of 0.18. With the last rule it takes 0.12 s.
- **Jitter.** The model's was uniform and per fragment, and the lab's is exponential and per segment, so a window's delay grows with its size. The first version on main failed every Get of 3 MB at 20 ms, which OT9's fix had served.
  With the last rule they take 1.3 s on a lab (one run), against 1.0 and 1.2 before OT14's fix. At 10 ms they take 0.2 to 0.4 s, against 0.18.
- **Jitter that raises the minimum too.** A long queue jitters with each probe, so after a fall of the capacity it stayed at 114 ms.
- **Fragments of 512 bytes,** so that a probe drains more. They changed nothing. A deeper probe did, but costs a long route its throughput: leaving 50, 60 and 70% gave a median queue of 22, 24 and 30 ms in the fourth row, and 78, 81 and 83% of a route of 100 ms.

## Costs

- Transfers leave up to 8% of a short link idle, and 20% of one with a round trip of 40 ms.
- After a pause, 3 MB take 130 ms instead of 64 at 1 Gb/s and 40 ms, because the window restarts at the share.
- A process's first transfer starts at 4 KiB, and takes about two more round trips.
- With 20 ms of jitter on a full link, six senders' p99 for 1 MB is 3.2 s instead of 1.6. With 1% loss, a lab served about 12% fewer Gets (two pairs of runs).
- On a lab with 10 Gb/s and a busy machine, puts of 100 KB and 1 MB and Gets of 20 and 500 KB were no slower (one pair of runs each).

## Not bounded

- What is in flight when the capacity falls. After a fall to a 67th it took 1.3 s, against 4 s before.
- A probe's end releases a burst of up to half the base delay. At a round trip of 100 ms, the queue peaks at 94 ms.
- Noise adds to the tolerated queue: the event loops' delay, and up to 50 ms for jitter. With 20 ms of jitter the queue's p99 is 90 ms, as before.
- The values of a commit of up to 256 KiB travel with their entries, outside any window.
