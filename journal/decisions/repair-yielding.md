# What yields when a repair delays counters

Model-written. [docs/admission.md](../../docs/admission.md#repairs) has the rule, and [F26](../bugs/bug-F26-last-copy-repair-overloads-a-small-site.md) the problem.

## The signal

| Option | Result |
|---|---|
| The share of time in which a loop is awake | Rejected from the measurements on 48 machines: 86% without the repair and 91% with it, while the median transaction went from 80 to 306 ms. Loops batch, so they are always nearly full. |
| An absolute latency or loop delay | Not built. It [once starved repairs](bulk-transfer.md#why-some-repairs-never-seemed-to-end) on a machine that was always above it. |
| **The rise of the cluster's mean counter latency since the repair began, while some node's counters wait or its loop is over 60% awake** | Kept. Idle CPUs give no pressure at any latency. |
| The same, ignoring refusals | **Wrong.** Refusals held the rise at 40 to 80 ms, so the repair continued while 122 of 1,650 transactions failed. A refusal beside a rise of 30 ms now counts as full pressure. |

No field was added to the heartbeat: a node whose loop lacks CPU time sets `has_waiting_counters`, which also pauses batch work.

## The limit

One fetch at a time is no real decrease: by calculation it moves about 30 of the 48 MB/s that a node had on the machines. `FetchWindow` therefore goes below 1, by pausing after each fetch.
Its minimum is a share of the time, because no rate in bytes fits both a small lab and a real node. It acts on the target, and so covers the link, the site and the source's export together. `SiteRate` is unchanged.

## The order of lookups and last copies

Simulator: a lone site of four nodes loses one, with 24 MB of data. The repair takes 7.2 s beside a light load, before and after. Each cell is one seed, and gives the seconds, the failed transactions and the failed lookups.

| tx/s; lookups/s | Before | Lookups yield first (kept) | The repair yields first |
|---|---|---|---|
| 80; 800 | 14.3; 6.6%; 22% | 15.5; 0; 31% | 16.1; 0; 4.5% |
| 100; 1,000, three seeds after | 15.5; 24%; 58% | 19.3 to 20.8; 0; 43 to 46% | 25.1 to 27.4; 0, 0 and 1 transaction; 3 to 8% |
| 60; 2,000 | 15.7; 15%; 50% | 15.1; 0; 34% | 20.1; 0; 5% |
| 140; 0 | 14.7; 25% | 30.8; 0 | The same |

**Shedding lookups is an expensive way to speed up a repair.** A refusal costs the simulated node about as much as the lookup, and the limiter overshoots. That order is kept because it is the project's rule: a last copy is data at risk.
It applies only to tokens that cannot write. To reverse it, remove `must_lookups_yield_to_repair()`.

With both sites up and one node wiped, at 100 tx/s and 1,000 lookups/s, 26 transactions and 14% of the lookups failed before, and none and 3% after.
At 160 tx/s, 118 of 6,788 still fail, against 517 of 3,839: the trace shows the other nodes overloaded for 4 s with the repair at a standstill.

## Real processes

Four nodes of a lone site on two CPUs, 1 GB of JSON records, 1,300 tx/s and 2,500 readers' lookups a second; one node is killed. The runs alternated on a machine with a load average near 90, and every history was valid.

| Version | Healthy p99, ms | Failed transactions: first 3 s; rest of the repair | Its p99, ms | Seconds |
|---|---|---|---|---|
| Before | 103 | 102; 1,334 | Failed | 28.5 |
| After | 115 | 2; 0 | 357 | 21.0 |
| Before | 901 | 248; 832 | Failed | 26.4 |
| After | 89 | 0; 0 | 482 | 26.7 |
| Before | 89 | 0; 0 | 185 | 18.2 |
| After | **1,057** | **967; 1,075** | Failed | 49.6 |

The machine's speed varied more than the versions: the last run failed a transaction before the fault. So these runs reproduce the bug, and only the simulator shows the gain reliably.
