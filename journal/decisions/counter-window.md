# Counter windows

Model-written. [docs/admission.md](../../docs/admission.md#counters) has the rules and the final figures. [counter-stages.md](counter-stages.md) has replaced the target and the test for an overload.

## Problem

At twice the capacity of a slow link, goodput was about half of it, and up to 13% of counter transactions timed out. At the start of a surge up to 16% did.
On shared machines the same drill gave between 6% and 98% of capacity, so the design was done in the simulator.

## The cost model

`sim/cpu.h` gives a node one core with the real loop's queues. Messages, requests and bytes cost time; the figures are ratios, not measurements of the real code.

- The first version collapsed completely at twice the capacity, with hundreds of evictions. That was the model's fault: a simulated disk started its sync from the event loop, so a busy loop looked like a hung disk.
- Capacity depends on batching: 1,170 tx/s with 32 closed-loop clients, and 1,630 with 256. Goodput under overload can therefore exceed it.

## The cause

The former counter limit admitted 300 to 800 ms of work, judged by the rate at which *all* requests finish, and twice that for commits. Reads finish at once, so the requests in progress are nearly all commits,
and they wait for 1 s or more **inside** the saturated resource. A trace at five times the link's capacity showed a node with 216 requests in progress and none finishing for over a second.
That is far above the 300 ms after which clients hedge and nodes repeat messages, so the same commit probably crosses the full link again; the duplicates were not counted. It is also close to the timeout.
The limit cannot simply be lower, because a request over it is refused at once, and the backlog of a pause or failover must not be. Its three exemptions exist for that reason.

## A first prototype (07153b7, reverted)

A request over a short window waits *before* it starts, where waiting costs nothing and can end in a busy reply. Commits go first, and offices share equally. Any backlog may be 1.5 s long for 2 s, and 100 ms after that,
which replaces the exemptions. The window applies while some queue exceeds 20 ms, and the heartbeats' round trip counts as the link's queue. These parts were not measured apart.

In the simulator, with 6 nodes, a surge from half the capacity, and one seed for each cell. The figures are the timeouts in the first 3 s, then goodput and timeouts in the next 10 s.
The first two columns count goodput by a transaction's start, which understates it after a backlog, and the others by its end.

| Load | Present limit | Window of 300 ms | 150 ms | 100 ms |
|---|---|---|---|---|
| CPU, 2x | 0.15%; 116%, 0.02% | 0.01%; 134%, 0 | 0; 142%, 0 | 0; 138%, 0 |
| CPU, 5x | 0; 110%, 0 | 1.8%; 116%, 0 | 0; 128%, 0 | 0; 123%, 0 |
| CPU, 5x, retry storm | 8.8%; 33%, 0.9% | 4.0%; 47%, 0.2% | 0; 51%, 0 | 0; 44%, 0 |
| Link, 2x | 0; 101%, 0 | 7.2%; 80%, 0.02% | 0; 93%, 0 | 0; 100%, 0 |
| Link, 5x | 2.8%; 83%, 0.6% | 9.0%; 82%, 0.7% | 0.7%; 96%, 0 | 0; 101%, 0 |
| Link, 5x, retry storm | 3.3%; 78%, 2.1% | 14%; 32%, 6.4% | 0.4%; 95%, 0 | 0.01%; 99%, 0 |

The queue alone, with the present 300 ms, makes things worse; the gain comes from the short window that it allows. In the CPU storm, refusals by themselves take about half of the cores, which no limit behind the request's parsing can change.
With a link of 3.2 Mb/s, the present limit also fails at 2x: 62% goodput.

On real processes: 6 nodes on 3 cores, a 10 Mb/s link, 500 tx/s and 500 lookups a second with photos. Capacity is about 250 tx/s, estimated from runs at 20 Mb/s.
The versions alternated, twice each, at a load average of 70 to 250. The figures are commits per second and timeouts in 15 s, after the first 5 s.

| Version | First run | Second run |
|---|---|---|
| 160e5a6 | 66, 21% | 133, 4.9% |
| Prototype | 236, 0.7% | 151, 2.5% |
| Prototype, with a first backlog of 0.5 s | 168, 2.5% | 153, 3.2% |

At 20 Mb/s and 1,000 tx/s the load generator's one core was saturated, and the prototype was worse as often as better: 144 to 481 tx/s against 359 to 460, with three to four times as many silent timeouts in the first 5 s.
A waiting request holds its connection, so clients probably open more of them. The simulator has no connections.

### Why it was not adopted

- It misses the goal on real processes: 90% goodput, and under 0.1% timeouts.
- A fixed 100 ms is wrong wherever requests take longer *without* a backlog while some queue exceeds 20 ms, as on hard disks or after a reroute. The window then shrinks to its minimum of 32, and limits a healthy cluster.
  This follows from the formula, and was not run. The window should be a small multiple of the rate times the unloaded latency, which needs a probe of that latency, as in BBR.
- It was measured before mirroring could be suspended, which now also reacts to a full link.

## The rule

The window is the recent concurrency divided by the recent latency, times a target, plus one: the rule of FAST TCP. It uses no signal from a resource, so the
event loop's delay, the three exemptions and the stalled uploads' special case are gone. Figures below are single simulator runs on 6 nodes, at 5 times the capacity unless stated.

| Change | Effect by itself |
|---|---|
| The window, a queue in front of it, and reads refused by the queue of commits | No timeouts on the CPUs, the link or a hot key. Goodput fell to 48% in the link's second second, because of hedges. |
| Reads count the commits that they predict | CPUs: median latency from 443 to 311 ms, goodput from 107% to 110%. One turn of the loop had admitted 35 to 70 reads for the same place. |
| The C++ client does not hedge for 1 s after a busy reply | Link, first three seconds: 95, 78, 86% became 100, 96, 99%. With 600 KB photos, 85% and 12 timeouts became 95% and 2. |
| Commits refused at 8 windows instead of 2 | One hot node in a storm: from 37% to 74%. Refused commits came back with their bodies, which lowered the window and refused more. Before hedges were stopped, 2 was better. |
| Another node's overload counts as evidence | One slow node at 2x: 45 timeouts became 2. Its own requests finished too slowly to count as usual service. |
| At least 8 requests before an overload, instead of 16 | Link with 16 nodes: from 72% to 96%. With 6, slow disks in both sites caused refusals. |
| The queue's bound follows the usual rate, not the falling window | The same storm: from 62% to 77%. |
| The usual rate rises within 1 s, and the evidence must last one latency | Slow disks 3 s after a start had been taken for an overload, which then refused 1,336 transactions. The first change alone ends that. |
| A backlog beside running batch work must be 600 ms old | Without it, batch work that filled the link got 9 counters refused before it had yielded. |

## The unloaded latency

A fixed target makes a cluster with slow disks or a long route refuse a load that it could carry. The test is a step from 10 to over 200 ms at 500 tx/s, which should refuse nothing.

| Estimator | Result |
|---|---|
| Accept a latency at low concurrency, or when the rate halves; let it decay during refusals | The decay undid what was learned: 80% refused for good. A node at its smallest window also voted its backlog, so votes are weighted by the requests in progress. |
| A probe at low concurrency whenever requests wait long, as in BBR | Nodes probed at different times, and measured each other's backlog: the target rose from 100 to 314 ms in 5 s. The step still refused for 2 s. |
| Learn while keeping up, allow 1.5 times the usual rate meanwhile, and raise slowly while above the target | Refusals began before it had learned, and the slow rise stopped at a window of 5. |
| **The same with twice the usual rate; probes only in an overload, aligned by the wall clock** | No refusal at 500 or 1,500 tx/s. A probe raises the estimate only if the latency did not fall. |
| Also learn from each request that ran nearly alone | Lightly loaded nodes learned the others' backlog: median latency 557 against 288 ms. Dropped. |

## Missed

- **CPUs on real processes:** 83% at 2x and 71% at 5x, without a timeout. The loss implies about 33 us for each refusal, against 570 us for a transaction. 90% at 5x needs 14 us, which one TLS read and write nearly use up.
  A second run of later code, beside another drill at a load average of 80, gave 77% and 38%, and 16% in the first second at 5x. [A shared core probably explains it](generator-collapse.md#why-drill-surge-varies).
  A throttle in the client was not built: an office sends a node about two requests a second, too few to learn from. Delaying refusals was not built either, since it fills the connections that commits need.
- **One node with twice the others' costs:** 35 of 2,100 transactions timed out. Its backlog is replication that no commit waits for, so no window sees it. Slowing every node to the longest loop delay would let one flooded node throttle the cluster.
- **Photos of 600 KB on 10 Mb/s** were measured only before values were staged: 93 to 102% goodput over 24 s, with 0 to 0.5% timeouts.
- **A link with a 120 ms round trip at 5x:** 87 to 96%, since each probe halves the rate for two round trips.
