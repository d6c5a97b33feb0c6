# The collapse of `drill small-sites`

Model-written. [docs/workload.md](../../docs/workload.md#run-the-workload) has the rule.

## Problem

On a loaded machine, 20% of the drill's transactions succeeded, and none in the last 50 s. The suspects were the counter windows, handshakes, evictions, the partner commit and staged values.

All runs below have 9,000 connections and modelled disks, and the servers of 4027901. They shared the machine with test runs, at load averages of 45 to 100, so none is a clean timing.

## The cause

**The load generator had collapsed, and the cluster was idle.** With the whole drill on three cores, 17% succeeded, and the longest gap was 70 s. In the collapse:

| Process | Measurement |
|---|---|
| Nodes | 0 to 8 requests in progress, no refusal, and a loop delay of at most 5 ms. In a second run they finally received no request at all. |
| Generator | Its four threads were always runnable, and it had 2 GB of pending calls. Its connections doubled within 2 s. |
| Its profile, in another collapsed run | 66% in timers: 20% started arrivals, 12% failed dials that had timed out and dialed again, and most of the rest checked and resent pending calls. |

One pass of the event loop runs every due timer, and then reads at most 512 sockets. Arrivals started from a timer, so a long pass started more of them and read no more replies.
A delayed call also costs more than a prompt one: it is checked up to 25 times a second, makes its pool dial, and is resent once a probe is missed. The passes therefore keep growing, until replies are read after their timeouts.

## The change

Open-loop arrivals wait in `ArrivalQueue`, and start as background tasks, after the replies that are ready. Their latency still runs from the scheduled start, and one that waits for its whole timeout still fails.

| Design | Completed in 20 s at 2x and 5x the generator's capacity of 20,000 (`ArrivalQueueTest`, virtual time) |
|---|---|
| Start from the timer | 2,086 and 637 |
| A queue in order of arrival | 6,061 and 3,762: each starts with almost no time left |
| **The newest first, once the oldest has waited 100 ms** | At least 19,000 |

| The whole drill on three cores | Transactions that succeeded | Longest gap |
|---|---|---|
| Before | 17%. A second run had not left its first phase of 6 s after 160 s. | 70 s |
| After | 58% and 37%. Most failures are reported as the generator's. | 5.6 and 6.4 s |

Limiting the time of a pass of timers was considered. It would delay the nodes' heartbeats and leases, and a saturated generator would still have to drop arrivals.

## The gate

Servers on 8 cores, 12 in all, 100 MB, phases of 10 s, scenario `old-disks`. The first two rows alternated. Every gap was under 1 s, and at least 99.8% of the transactions succeeded.

| Generator | Runs that pass | p99 of transactions while North returns, ms | Of lookups |
|---|---|---|---|
| Before, 4 threads | 2 of 3 | 36, 2,185, 27 | 14, 1,558, 8 |
| After, 4 threads | 1 of 3 | 228, 599, 68 | 164, 364, 28 |
| After, 7 threads and 3 more cores | 2 of 2 | 22, 102 | 7, 42 |

The change does not improve this phase, and may lengthen its tail, since arrivals now wait behind handshakes. At the failback, clients open 3,000 to 4,500 connections in 2 s, and the busiest of four threads reach 90 to 100% of a core.
Real counters would each make a few of those handshakes. 20,000 connections were not run, because of the limit on open files.

## Not fixed

- **The client library had no such protection** (C86), until [the queue moved there](counter-stages.md#clients) as `StartQueue`. An application that starts calls at a fixed rate on a saturated loop can collapse in the same way. `twinstore-bench` also still starts arrivals from its timer, but ends a failing step early.
- **Refused lookups can take most of the nodes' CPU** (U9). With all servers on two shared cores, at 2,600 tx/s and 26,000 lookups a second, two South nodes served 48% of their requests during the outage, and 11% in the 135 s after North's start.
  They refused nearly all others explicitly, and North's rebuild did not finish. One core at 12,000 lookups a second gave 10%. Lookups are refused whenever commits are overloaded, and a refusal probably costs a large part of a lookup; that was not profiled.
  A throttle in the client would be the remedy, where one client sends enough requests to learn from.
- With the servers on three shared cores, near their capacity, the rebuild took 53 s in one run, and over 97 s in another. Nothing was evicted or suspended in the second.

## Why `drill surge` varies

It measures capacity on another cluster, about 30 s before the surge, on a core that other work shares. Six runs gave capacities of 1,189 to 2,100 tx/s. Their goodput at 5x was 114, 148 and 65% before the change, and 75, 40 and 79% after it.
In the run with 40%, no arrival failed in the generator and none timed out, so this collapse is not the explanation.

Refusals amplify that noise. With a share s of the core that the capacity had, and a refusal at 6% of a transaction, goodput at 5x is (s - 0.3) / 0.94. That is 74% for s = 1, and 38% for s = 0.66.
This fits the earlier 71% and 38%, but s was not measured.
