# Counter latency during a repair

Model-written. The machine was shared, and its healthy p99 varied by a factor of 3 between runs. Only large differences mean something.

## Inside a site

Eight nodes on 10 CPUs with modelled disks, a 4 ms round trip, 2 GB of JSON records and 1,000 tx/s. One disk group of each site is wiped. "During" runs from 1 s after that to full redundancy, and "healthy" is the 5 s before.
The repair's threads took 6.7 of the 10 CPUs, and p99 rose 3 to 5 times.

### The cause

Busy loops beside a healthy lab without a link delay reproduce it, with no repair at all. One sample of 2.5 s each; the healthy p50 and p99 were about 2.5 and 8 ms.

| 16 busy loops at niceness 16 | Their CPUs | p50; p99 in ms |
|---|---|---|
| In the load generator's session | | 4 to 5; 26 to 31 |
| Each in a session of its own | 9.3 | 2,562; requests fail |
| The same, with `sched_yield()` every 0.2 ms | 8.1 | 131; 2,438 |
| With a sleep every 0.2 ms | 7.2 | 8; 42 |
| With that and `SCHED_IDLE` | 7.1 | 6; 16 |

So **niceness holds only inside a scheduling group.** With `sched_autogroup`, or a cgroup for each service, one node's repair competes at full weight with other nodes, clients and tunnels.
That probably explains the 6x of [the 48 machines](bulk-transfer.md#what-is-left) too, whose tunnels were other processes. And a thread that wakes behind a busy one waits for the rest of a time slice, at each step of a transaction.

### Options

The first five rows are single runs without the link's round trip.

| Variant | p99 during; healthy, ms | Seconds |
|---|---|---|
| No change | 33.5; 6.3 | 5.2 |
| `SCHED_IDLE` alone | 33.1; 9.9 | 6.8 |
| Bursts of 0.2 ms with `SCHED_BATCH` | 126; 8.6 | 6.0 |
| Bursts with `SCHED_IDLE` | 10.3; 5.1, then 49.8; 14.1 | 7.7, then 4.5 |
| Bursts with `SCHED_BATCH`, and pauses of four times the delay of the wake-up | 8.7; 8.6, then 10.3; 11.9 | 9.8, then 11.6 |
| Pauses of four times the wait in the run queue, down to a tenth of each thread's time | 18.2; 21.0 | 14.9, against 5.1 |
| The same, down to a quarter of each thread's time, with longer bursts if needed | 25.1; 28.5. With twice the wait, 32.8; 19.5 | 5.8; 6.8 |
| **Down to a third of a CPU for each process** | 21.6; 16.0, and 548; 34.8 | 13.2; 14.3 |
| No change, between those two runs | 63.2; 15.9 | 14.2 |

The last three runs had builds and tests on the same machine. The cause of the 548 ms is not known; its healthy median was already doubled. A further run had a healthy p99 of 1 s, and is omitted.
**The chosen variant therefore still needs alternating runs on a quiet machine.**

`SCHED_IDLE` was rejected, because such a thread holds a mutex for longest and cannot regain its priority. The wait in the run queue replaced the delay of the wake-up, which a virtual machine has on idle CPUs too.

A wrong guess: that a cap on the pause guarantees a share. Behind other programs' full time slices, a burst of 0.2 ms got a few percent, and a rebuild of 8 s took over 60. Bursts now grow in that case.
At a load of about 100, three volumes of 0.5 GB then took 10.3, 11.0 and 11.0 s, against 13.7, 14.9 and 10.7 s before the pipelining.
A floor for each thread was dropped by reasoning: with many threads on a CPU, longer bursts make longer waits, and those make longer bursts.

**The price** is time where the CPUs are the limit: up to three times as long on this lab. Nodes with idle CPUs pause 20 us in each burst.
Flushes, compactions and the thread that sends fragments do not pause, and the second after the disks' loss is not included above.

## Across the link

The window grew until the shortest round trip showed a queue, and live data paid for that at each crossing. In the simulator: 5 MB/s, a 4 ms round trip, 300 tx/s of which 1% have photos, 40 MB, and owners in South throughout.

| Threshold; share that a decrease leaves free | Seeds | p99 against healthy | Seconds |
|---|---|---|---|
| An eighth of the round trip; 8% | 12 | 1.32x | 12.8 |
| **A sixteenth; 16%** | 12 | 1.19x | 12.9 |
| An eighth; 16% | 4 | 1.41x, against 1.43x | 12.7 |
| A sixteenth; 16%, with deeper decreases and slower growth | 8 | 1.12x, against 1.26x | 13.4 |
| Half the allowance for jitter, and slower growth | 4 | 1.24x, against 1.43x | 13.2; fails the pacer's tests of jitter and fairness |
| No allowance for jitter, and a minimum of 0.2 ms | 4 | 1.13x, against 1.43x | 61 |

The p99 omits the first 2 s, and its mean over four seeds varies by about 0.07x. The chosen values were not measured in the lab, where one run had given 1.49x.

### The sixteenth is reverted

[On 48 machines](../measurements/where-the-time-goes.md#5786da36) the window with a sixteenth carried 550 to 870 MB/s of 1,250 for the first 30 s, and reached 1,100 only after 60 s. The sources had data waiting throughout.
The link's median round trip rose by 0.8 ms under the load. We infer that the tunnels' CPUs added that, and that the window took it for a queue until its minimum, which covers 10 to 20 s, had followed.

Independent jitter and pauses do not reproduce it: the pacer's model stayed at 100% with an eighth, and the sixteenth was not run on them. A delay that grows with the utilization does. From 5 to 20 s, with 24 senders and 0.3 ms of jitter:

| Delay at full load, ms | 0.8 | 1 | 1.2 | 1.5 | 2 |
|---|---|---|---|---|---|
| A sixteenth; 16% | 97% | 82% | 68% | 55% | 41% |
| An eighth; 8% | 100% | 99% | 89% | 74% | 56% |

The threshold is an eighth again, and `MillisecondOfDelayThatGrowsWithTheRateIsNoQueue` fails with a sixteenth. The price is the table above: about 1.3x instead of 1.19x on a slow link.
The free share stays at 16%. A first decrease leaves 80% either way, and with 8% `KeyspacesAreMirroredInTheOrderOfTheirRepairPriorities` fails by one volume, because each source orders only its own copies.
On the machines, an eighth with 8% reached 1,090 MB/s after 20 s, and the rebuild took 1.50 times as long as plain TCP instead of 1.56. The released pair ran only among [starved sources](../bugs/bug-F28-starved-source-stalls-a-rebuild.md), so its own gain is not shown.
A larger delay still slows the start. A better rule would test whether a decrease removes the delay, as it does a queue; that was not built.
