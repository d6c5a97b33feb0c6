# The return of a site, on 48 machines

[docs/scale.md](../docs/scale.md) describes the machines and the method.

## Problem

Losing a site cost about a second, but restarting it cost more. The event log showed North's disks joining write sets over dozens of
revisions, while their nodes were still opening disks and making TLS handshakes. Some were evicted again within a second. A new process
reports no cuts for its first second, so two returning nodes can both be admitted before they reach each other.

## Runs

Each pair of rows with one failure count is one run. All histories passed the checker.

| Build | Controllers | tx/s | Outage | Gap at the loss | Gap at the restart | To full redundancy | False evictions from the restart on | Failed counter transactions |
|---|---|---|---|---|---|---|---|---|
| `de4692f` | shared | 2,000 | 30 s | 1.06 s | 14.5 s | 25 s | 5 | 4,089 of 339,938 |
| `de4692f` | shared | 500 | 30 s | 0.85 s | 2.54 s | 11 s | 2 | 2 of 37,263 |
| `899fb04` | shared | 500 | 17 s | 0.76 s | 1.33 s | 7 s | 0 | 0 of 54,611 |
| | | | | 0.73 s | 1.09 s | 9 s | 3 | |
| with the hold | shared | 500 | 17 s | 0.85 s | 0.79 s | 10 s | 0 | 0 of 54,611 |
| | | | | 0.99 s | 1.42 s | 10 s | 1 | |
| `899fb04` | separate | 2,000 | 17 s | 1.33 s | 6.59 s | not within 38 s | 3 | 7,281 of 249,906 |
| | | | | 1.01 s | 6.83 s | 16 s; the load ended after 10 s | 17 | |
| with the hold | separate | 2,000 | 17 s | 1.29 s | 1.20 s | 18 s | 0 | 0 of 229,833 |
| | | | | 1.07 s | 1.10 s | 27 s | 1 | |

The first run fails `check --max-gap-s 3`, and 14 of its volumes had to recover without an in-sync member. Its 14.5 s overstates the outage: one
write timed out after 2.8 s, and the next write to that volume came 11.5 s later and committed. The checker counts that idle time, and was left as it is.
The next longest gaps were 6.4 s and 2.96 s.

## Options

- *Move the controllers off the node machines.* Every falsely evicted South node had shared its two cores with a controller. Separate machines
  did not help the restart, and one of the same nodes was evicted again with no fault. Sharing is not the whole cause.
- *Chosen: hold a returning site's disks for 2 s.* It reuses the damping of flapping disks, so a volume with no alternative takes a held disk at once.
  At 500 tx/s it made no measurable difference. At 2,000 tx/s, where the machines are 85% busy, no transaction failed.
  It delays full redundancy by about 2 s. No other hold time was tried.

The evidence is two restarts per build. The last run reused the cluster of the one before it, whose second power loss came before full redundancy.

The first version held the losing site whenever the map had a winner. `OverloadDelaysEvictionsButNotFailover` failed: in that test a site that has
just died is briefly made the winner, and the hold kept the survivor out for 2 s more. The hold now applies only while a node of the winner is connected.
The 500 tx/s run used the first version.

## Open

- The brief wrong winner under overload is not fixed.
- Single nodes are still evicted falsely on saturated machines. The event log does not name the reported cuts, so the cause is not known.
- Throughput is the same with 12 and 48 nodes. Heartbeats go between all pairs, and with more peers fewer messages share a packet; neither effect was isolated.

## The hold was reverted

Of 100,000 simulator seeds, two then failed because a held disk could be in sync while marked down. In one, status said healthy, the other
site lost power, and no failover followed. A wrong status and a missed failover are worse than a few seconds of failed transactions at a restart,
so commit fa5a245 removed the hold. A better one must keep held disks out of write sets, or count them in status as down.
