# The idle cost of heartbeats

Model-written. It continues [site-gap.md](site-gap.md#idle-cost).

## Problem

48 idle nodes exchange 45,000 heartbeats a second. On 12 otherwise unused cores that took 3.7 to 4.0 cores with controllers and etcd (6.5 on a loaded machine), or about 70 us per heartbeat.
With warm caches a message costs about 10. Each heartbeat woke its receiver, 1,130 times a second, and the profile was cache misses throughout: 4 us for walking a `std::map` of 47 peers.

## Options

| Option | Verdict |
|---|---|
| Fewer heartbeats | Each variant lengthens a failover or shortens the pause that a lease survives. A three-way exchange every 100 ms would save a quarter. Not built. |
| Send at the same instant | Rejected earlier. The burst would also queue for 9 ms on a link of 200 Mb/s. |
| Poll rarely only while a node has no clients | Not built: it helps only a cluster that does nothing. |
| **Poll the control connections of nodes every 10 ms** | Chosen, from 16 such connections on. Fewer would save too few wake-ups. |

The delay would add about 10 ms to each round trip, by which slow nodes and the link's queue are judged. The kernel therefore timestamps each arrival, and the time from there until the poll *was due* is subtracted.
A late poll still counts, so a blocked loop still looks slow. With 18 nodes and a link of 4 ms, nodes reported 0.4 to 0.8 ms inside a site and 4.4 to 4.6 ms across.
`HybridClock` adds the delay to the heartbeat's times, or nodes would agree only to within it. Leases count from when a heartbeat is handled, as before, so for their safety this is only network delay.

## Measurements

`twinstore-lab up --nodes-per-site 24 --disk-mode modelled --bypass-link --volumes 128`, and the scheduler's run times over 4 s. Cores, one run each:

| | Node loops | Their wake-ups a second | Other node threads | Controllers | etcd | Total |
|---|---|---|---|---|---|---|
| 1212f66e | 2.99 | 55,800 | 0.13 | 0.31 | 0.23 | 3.66 |
| With the nested epoll instance and other changes | 3.22 | 54,200 | 0.15 | 0.37 | 0.26 | 4.00 |
| Coalesced | 1.64 | 12,200 | 0.15 | 0.20 | 0.25 | 2.24 |

`HybridClock` then lost its two sorts per heartbeat, an eighth of the profile. Beside busy compilers, that build took 2.54 and 2.51 cores, and 1212f66e between them 4.63.
The bulk thread then stopped sampling its load, which was most of its 0.1 cores (not measured again).
The cost is still quadratic, with a smaller factor.

**Cost.** From 16 nodes on, a report, a lease's renewal or release, and a map that a node relays wait up to 10 ms. Maps from controllers do not.
`drill site-failover --scenario power-loss` on 48 nodes and 12 cores at 500 tx/s passed with and without, twice each. The return of 24 nodes starves those cores, so its figures decide nothing.

| | Counter p99 as North fails, ms | As South fails | As North returns | Longest gap, s |
|---|---|---|---|---|
| Without | 333; 376 | 337; 387 | 643; 1,755 | 0.76; 1.06 |
| With | 411; 407 | 337; 350 | 1,355; 1,687 | 0.88; 1.52 |
