# Why goodput falls under overload, and a window that was not adopted

Model-written. **F4 and U9 are not fixed.** The simulator now reproduces their overload part, the cause is known, and a prototype (07153b7, reverted by the next commit) removes most of it.

## Problem

At twice the capacity of a slow link, goodput was about half of it, and up to 13% of counter transactions timed out. At the start of a surge up to 16% did.
On shared machines the same drill gave between 6% and 98% of capacity, so earlier changes to the counter limit could not be judged.

## The cost model

`sim/cpu.h` gives a node one core with the real loop's queues. Messages, requests and bytes cost time; the figures are ratios, not measurements of the real code.

- The first version collapsed completely at twice the capacity, with hundreds of evictions. That was the model's fault: a simulated disk started its sync from the event loop, so a busy loop looked like a hung disk.
- Capacity depends on batching: 1,170 tx/s with 32 closed-loop clients, and 1,630 with 256. Goodput under overload can therefore exceed it.

## The cause

The counter limit admits 300 to 800 ms of work, judged by the rate at which *all* requests finish, and twice that for commits. Reads finish at once, so the requests in progress are nearly all commits,
and they wait for 1 s or more **inside** the saturated resource. A trace at five times the link's capacity showed a node with 216 requests in progress and none finishing for over a second.
That is far above the 300 ms after which clients hedge and nodes repeat messages, so the same commit probably crosses the full link again; the duplicates were not counted. It is also close to the timeout.
The limit cannot simply be lower, because a request over it is refused at once, and the backlog of a pause or failover must not be. Its three exemptions exist for that reason.

## The prototype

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

## Why it was not adopted

- It misses the goal on real processes: 90% goodput, and under 0.1% timeouts.
- A fixed 100 ms is wrong wherever requests take longer *without* a backlog while some queue exceeds 20 ms, as on hard disks or after a reroute. The window then shrinks to its minimum of 32, and limits a healthy cluster.
  This follows from the formula, and was not run. The window should be a small multiple of the rate times the unloaded latency, which needs a probe of that latency, as in BBR.
- It was measured before mirroring could be suspended, which now also reacts to a full link.

## Not examined

A rebuild beside batch work on a full CPU depends on the OS priority of the bulk thread, which the model lacks. The rebuild on a nearly full link, and the searches that starve one site, were not simulated either.
