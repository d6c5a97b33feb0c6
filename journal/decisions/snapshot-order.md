# Real-time order within a snapshot

Model-written. Nothing here was built; the options were compared on paper.

## Problem

For 0.2 s after most wall clocks step by 10 ms or less, a scan can hold a commit and omit an unrelated one that was acknowledged just before it began (E9). Both commit while the snapshot opens.
The aim was a design that uses no clock, and deletes the detection of jumps.

## No design without clocks lets writes proceed

Take volumes A and B, whose writes involve disjoint sets of nodes. One client writes to them in an order that the nodes do not know, and waits for each reply. A correct snapshot is a prefix of that sequence.
Suppose that no write waits for a message of the scan, and that each volume completes several writes between any two of its steps in the scan's protocol.

Any cut has a last included write and a first omitted one at each volume: `a1` and `a2` at A, `b1` and `b2` at B. It is correct only if `b1` began before `a2` was acknowledged, and `a1` before `b2` was.

1. Without clocks, the only evidence of the first is a chain of messages that leaves B after `b1` began and reaches A before `a2` was acknowledged. The second needs such a chain from A to B.
2. `a1` and `a2` are adjacent, so at most one of A's steps lies between the start of `a1` and the end of `a2`. The chain from B therefore arrives no later than the chain to B leaves.
3. The same holds at B. Each chain then arrives before the other leaves, which is impossible.

So no number of rounds finds a cut. Either writes wait for another node, or a scan under steady writes never finishes, or clocks supply the order.
The [SNOW results](https://ar5iv.labs.arxiv.org/html/1811.10577), of which the abstract was read, state a related trade-off for the latency of reads.

## Options

| Option | Result |
|---|---|
| Hold the range's votes between the pin and the close | Needs no clock, and would delete the replay of late commits and the jump detection. But counters then wait for a report's slowest owner, whose rounds run behind all other work, and for a whole failover if that owner dies. Reports must yield to counters. |
| The same with a timeout, after which the scan retries | Each report of a keyspace adds up to the timeout to every counter's commit, and under load no report opens. |
| Each write in the range asks the scan's coordinator for its side of the cut | One more round trip, perhaps across the link, for every commit while any scan opens. |
| Retry until no write meets the opening | A scan of a busy keyspace never opens. |
| Slew small corrections | It narrows the error, but a node that misses the heartbeats still falls behind. |
| Ignore the median until it is 100 ms off, so that every move is a detected jump | It closes this window, and adds a protocol by which all nodes agree to move back. Versions, which restores use as times, could then be 100 ms off. Monotonic clocks whose rates differ still reorder writes in the same way. |

Twinstore keeps the clocks, so the jump detection stays, and the dependence is a documented limit. The window needs most nodes' clocks to step together by under 10 ms; NTP daemons slew such offsets instead.

## What holds without clocks

Atomicity, every write acknowledged before the scan began, and the order of any two transactions that share a key. `SmallClockStepScanTest` replays the step, and checks the last of these and the bound of 10 ms.
