# Slow nodes

**Problem.** With 50 to 100 ms added to one node's peer traffic, the median commit of `0ede9cc` took five times as long, and status was ok. Only silence and slow syncs were detected.
The goal is to name the node and to have p99 within 1.25 times healthy after 5 s, without acting on noise.

Only the chosen options were built. The others were compared by reasoning.

## Evidence

- *Commit latency by participant.* It needs load, mixes in lock waits, and gives no evidence once the node is bypassed, so the node could never return.
- *The node's own loop delay.* It misses the network.
- *Every pair's round trip, sent to the controllers.* That is 2,256 values per interval, to find one node.
- *Chosen: one number per node, the median over its site of each peer's median of 15 heartbeat round trips.* A slow node sees all peers late, and each other node sees one, which its median ignores.
  Medians count samples, and a paused process takes none, so stolen time barely moves them.

## Verdict

The reference is the highest round trip in the site after the one in eight that may be slow. Against the median, an overloaded site's worst node would often be four times higher, since queues grow steeply near saturation.
For the same reason no verdict is given while the site's median loop is over 60% busy: the work would overload the next node. So a slow node in a nearly saturated site is not named.

A factor alone is not enough, because loopback round trips of 0.1 ms vary tenfold on a shared machine. The excess must also be above the link's round trip, which a move of ownership may cost, and above 15 ms. A node
that adds less stays in service. None of these values was tuned.

## Action

- *Evict its disks, as for a slow disk.* Every volume on it would lose a copy, and be rebuilt after ten minutes.
- *Refuse client calls, as a suspended node does.* A client without failover would get errors instead of slow answers.
- *Chosen: move ownership and commit log memberships only.* With the commit log no commit waits for a volume's other members. A response header moves the Python and TypeScript clients, which stay with one node.

A slow disk is still evicted, because it cannot keep up with its volumes' logs. It now keeps the memberships that nothing in its site can take over. The first version of that test made the disk 100 ms slow, and the disk was evicted as hung, which
still drops it without a replacement.

## Measurements

Eight nodes with modelled disks on a shared 32-core machine at a load average of 50 to 100, so the healthy p99 itself varied from 19 to 40 ms. All runs whose output was kept are listed.

```sh
twinstore-lab drill slow-node --rate 300 --connections 50 --data-mb 5 --phase-duration 6 --link-rtt-ms 4 --link-mbit 0
```

| Fault | Bypassed after | p99 of the first 5 s | p99 afterwards, against healthy |
|---|---|---|---|
| 75 ms on peer messages | 2.20; 2.34 s | 387 ms; not kept | 1.08; 0.70 |
| Event loop blocks of 75 ms | 2.34; 2.14 s | 166; 146 ms | 0.92; 1.18 |
| One disk 100 times slower (`slow-disk`, measured from 2 s) | 0.72; 0.70; 0.70; 0.68 s | | **1.50**; 0.73; 0.83; 0.88 |

The 1.50 failed the drill. It ran beside another lab, and its cause is not known.

Scenario `noise` changed no epoch in three runs: twice at its defaults, and once for 80 s with pauses of 30%, 10 ms of jitter and 0.1% loss. A site near saturation is tested only with model nodes.
