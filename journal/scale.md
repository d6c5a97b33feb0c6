# Failover and throughput on 48 machines

[docs/scale.md](../docs/scale.md) describes the machines and the method.

## The return

### Problem

On 2-core machines, losing a site cost about a second, but restarting it failed thousands of transactions, and returning nodes were evicted again.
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

The 14.5 s overstates that outage: it includes 11.5 s in which nothing wrote to the volume.

We first blamed TLS handshakes and disks that were still opening. Logging the new members per node showed the cause: **the first node to
return became a member of all 4,096 volumes**, in each of three restarts on `f21204f`. Every volume lacked two copies in that site, and that node's
disks were the only ones up. It took the whole site's writes until later nodes displaced it, and each displacement was another epoch.

### Options

- *Move the controllers off the node machines.* It did not help the restart.
- *Hold a returning site's disks down for 2 s* (`7689e96`). It worked because it let all nodes return first. Of 100,000 simulator seeds two then failed:
  a held disk could be in sync while marked down, so status said healthy and no failover followed. `fa5a245` removed it.
- *Chosen: mark a disk up at once, and pace its memberships* (`b9b2aee`). A copy that waits is no member, so status counts it as missing.
  - A site with more than half of its nodes down takes no replacement for a copy that is expected back.
  - Unless a member has just failed, a node joins at most 32 write sets per 200 ms, and a replacement needs a disk that has been up for 2 s.
  - A new process reports the peers that it has not reached yet, so two returning nodes are not admitted before they reach each other.

The three rules were not measured separately, and no other batch size was tried. 50,000 simulator seeds passed on `98de941`.

### Result

Alternating runs on 4-core machines at 2,000 tx/s. North stops, and restarts 12 s later. The gap is the longest of the run, at either event.

| Build | Gap | Counter p99 | Restart to full redundancy | Failed |
|---|---|---|---|---|
| `f21204f` | 1.10, 0.96, 1.21 s | 717, 599, 858 ms | 21, 5, 7 s | 0 |
| `a35bdc5` | 0.80, 1.24, 0.89 s | 482, 910, 482 ms | 7, 11, 10 s | 0 |

With four cores the old build fails no transaction either, so the original failure was not reproduced, and the ranges overlap. The new build's worst
run lost its time at the failure, for the reason below. Its later restarts, five in all, failed no commit and evicted no node.

## Where a site failover spends its time

The guess was the size of the map. In one process, for 4,096 volumes, planning takes 6 to 8 ms of CPU, hashing and compression 4 ms, and a node's
decoding and applying 5 to 7 ms. On the machines, with temporary log lines, when the last 10 nodes of a site stopped:

| Step | Ends at |
|---|---|
| Detection | 0.42 s |
| Planning | 0.44 s |
| etcd commit | 0.49 s |
| Map applied on three sampled nodes | 0.53 to 0.56 s |
| New owners serve | 0.60 to 0.66 s |
| The last waiting commit ends | 0.96 s |

The last step is the backlog: 0.6 s of arrivals, and the attempts of dead coordinators, on half of the machines. Compressing once instead of twice would
save about 3 ms, and skipping the confirmation at most 50 ms before the former owners' leases expire. Neither was built.

What varied was the number of revisions. In 4 of 9 losses of a whole site, most peers had timed out on only some of its nodes when the first was confirmed
dead. The first revision then put replacements on the others (3,754 on one dead node), and a second followed 80 to 120 ms later. Those gaps were 1.10 to 1.24 s.
The others were 0.80 to 0.96 s, and 1.21 s in one run of the old build.

`28904a8` evicted a silent node on one peer's report once most of its site was dead, and stopped replacements in a lost site. That covered one late
node, but the next runs split 7 to 17 and 9 to 15. `98de941` needs only one dead node, and most of the site silent and reported. Its one
simultaneous loss took one revision and 0.91 s. A site whose machines stopped over 0.5 s still took four revisions and 1.44 s.

## With the site rule and the 400 ms lease

[failure-detection.md](failure-detection.md) describes both, and the allowance for pauses. These runs used builds of main from the hour before `303bc63`. Two runs of 280 s at
2,000 tx/s had three faults of each kind, with `SIGSTOP` for nodes and sites. The median machine lost 2% of its time to steal, and the worst about 20%.

| Fault | Gap on `28904a8` | Gap, first run | Gap, second run |
|---|---|---|---|
| Disk hangs | 0.20, 0.65, 0.32 s | 0.22, 0.21, 0.23 s | 0.21, 0.19, 0.21 s |
| Node stops | 0.69, 0.56, 0.67 s | 0.59, 0.60, 0.61 s | 0.63, 0.60, 0.60 s |
| Site stops | 0.91, 1.17, 1.10 s | 0.66, 0.59, 0.61 s | 0.62, 0.65, 0.69 s |
| Site restarts after 10 s | 0.59, 0.62, 0.83 s | 0.55, 0.21, 0.33 s | 0.22, **1.17**, 0.32 s |

Each fault took one revision, nothing else was evicted, no transaction failed, and both histories passed. The machines differed from the earlier ones, so not all of the gain is the code's.
A 30-minute run was interrupted after 5 minutes, with no eviction.

### One stalled connection

The 1.17 s was one connection between two North nodes, which delivered nothing until its 1 s timeout replaced it. Neither machine counted a TCP retransmission meanwhile, so we suspected
a lost wake-up in `TlsStream`. Reading it and Asio's reactor showed none: every wait re-arms the descriptor. 64 pairs of transports on two machines then exchanged 62,000 messages of up to
700 KB in 4 minutes, and logged the socket's state at each close. They logged 62 timeouts, in periods when the tunnel dropped packets. None had output waiting in the process behind an empty socket. **The cause is not known.**
A shorter timeout would bound it, but each redial discards the queued messages, and it was not tried.

## Packets

### Problem

An idle node sent 11,400 TCP segments a second, and its machine used 0.74 cores. The tunnel turns each of our segments into about four, but heartbeats and reports explain only 1,040.
A sample of the sockets showed connections that received nothing but 26-byte records. All nodes learn the map at the same moment, so nearly every pair had dialled at once, and each end sent on its own connection.
Linux acknowledges each segment of a one-way connection at once, and we added ten empty frames a second.

### Options

One run each on the same 48 machines, with eight generators and 5 s steps. Latencies are medians of the generators, and segments are per node, the tunnel's included.

| Build | Segments a second: idle; 2,000; 20,000 tx/s | p50 at 2,000; 8,000; 20,000 tx/s | p99 at 20,000 | Committed of 40,000 |
|---|---|---|---|---|
| `2e84e63` | 11,400; 29,400; 60,000 | 35; 71; 149 ms | 391 ms | 33,700 |
| *Chosen:* one connection, and later empty frames (`bf496ba`) | not sampled; 21,400; 51,900 | 42; 74; 147 ms | 308 ms | 31,200 |
| The same, a second run | | not run; 70; 123 ms | 256 ms | not run |
| Also write to peers at most every 2 ms | 6,700; 20,500; 44,600 | 40; 66; 137 ms | 372 ms | 37,500 |
| Also write and sync at most every 4 ms | not sampled; 19,400; 39,900 | 52; 72; 121 ms | 265 ms | 37,300 |
| Also keep each volume's copies within one set of 6 nodes per site | 6,500; 20,600; 48,100 | 34; 57; 106 ms | 213 ms | 38,800 |

The chosen build's first run had up to 47% steal. It removes 40% of the idle segments and 27% of those at peak load, but **no gain in latency or throughput is shown**.
Alternating runs of 20 nodes on one 8-core machine, without tunnels, confirm the counts: idle, 27,900, 28,300 and 27,900 segments a second before, and 17,100, 17,200 and 17,200 after;
at 500 tx/s, 71,600, 73,100 and 73,600 before, and 55,100, 55,600 and 55,500 after. The machine's CPU use fell by 2 to 11%.

- *Spaced writes* may add a tenth to the saturated rate, and cost latency at the registry's real load. Not kept.
- *Sets of nodes* did best, because replication then goes to 11 peers instead of 47 and shares more writes. But a failed node's copies would be rebuilt from 4 or 5 nodes instead of 18, and its
  volumes would fail over to as few. That slows the repair that the store exists for, and still misses the latency target fourfold. Not kept. It was a filter on the disks in `Placement::place_volumes`.

Three runs each before `303bc63`, on other machines, committed at most 23,300 (with no step above 24,000), 31,100 and 30,300 tx/s with 48 nodes, and 15,600, 16,300 and 14,200 with 12. At 20,000 tx/s, p99 was 260 to 308 ms.

### Where the time goes

The guess that two generators were the limit was wrong: latency depended on the total rate alone, with 12 nodes as with 48, but eight generators gave the same figures.

At 20,000 tx/s an event loop ran 60 to 72% of the time, and waited for a core for another 26%, on machines that were 37% idle. So it was saturated at 420 tx/s a node. A bare UDP round trip
inside a site took 2.5 ms idle and 7 ms then. Changing the loop's scheduling during one run only moved the queue into the tunnel:

| Event loop | Waits for a core, three nodes | UDP round trip | p50 |
|---|---|---|---|
| Default, before and after | 23 to 27% | 6.5 and 7.8 ms | 123 and 130 ms |
| Nice -15 | 21 to 26% | 8.0 ms | 113 ms |
| Pinned to a core without receive interrupts | 13 to 23% | 9.0 ms | 104 ms |
| `SCHED_FIFO` | 0 to 3% | 14.5 ms | 129 ms |

A transaction crosses the network about 11 times in sequence, and waits for the slowest of up to 24 copies. At 3.5 ms a crossing, that is about 40 ms at the median before any node has done any work.

## The run on `1e07f7d`

[docs/scale.md](../docs/scale.md) has its figures. The previous long run, on `5eac9cd`, evicted a node and 162 disks; this one evicted nothing. Its worst machine lost 11% to steal and the earlier one's 23%,
so the allowance for pauses is not proven against the same disturbance. Earlier commits gave 0.61 to 0.78 s for the one-machine drills on `cbaf0df`, and 1.37 and 1.66 s for the full topology on one machine,
which was not measured again.

### Open

- After the cut and power loss, no North copy caught up for 27 s, and 3,088 volumes in the next 20 s. After the other restarts the first ones took under 6 s. The cut hid the closing of North's connections.
  Our guess is that each South node lost its first reply on a dead bulk connection, and each loss cost a fetch timeout of 5 s. A node could drop the connection that it dialled when its peer dials again. This was not reproduced.
- After an outage of 7 to 9 s, half of the volumes have four copies within 9 s, but the last few take 22 s to over 49 s.
- Replication within sets of nodes would raise throughput, at the cost described above.
