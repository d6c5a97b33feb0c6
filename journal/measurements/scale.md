# Failover and throughput on 48 machines

[Setup](#setup) describes the machines and the method.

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

[failure-detection.md](../decisions/failure-detection.md) describes both, and the allowance for pauses. These runs used builds of main from the hour before `303bc63`. Two runs of 280 s at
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

[Its figures](#setup-and-results-of-1e07f7d-moved-from-the-manual-on-2027-01-08) follow. The previous long run, on `5eac9cd`, evicted a node and 162 disks; this one evicted nothing. Its worst machine lost 11% to steal and the earlier one's 23%,
so the allowance for pauses is not proven against the same disturbance. Earlier commits gave 0.61 to 0.78 s for the one-machine drills on `cbaf0df`, and 1.37 and 1.66 s for the full topology on one machine,
which was not measured again.

### Open

- After the cut and power loss, no North copy caught up for 27 s, and 3,088 volumes in the next 20 s. After the other restarts the first ones took under 6 s. The cut hid the closing of North's connections.
  Our guess is that each South node lost its first reply on a dead bulk connection, and each loss cost a fetch timeout of 5 s. A node could drop the connection that it dialled when its peer dials again. This was not reproduced.
- After an outage of 7 to 9 s, half of the volumes have four copies within 9 s, but the last few take 22 s to over 49 s.
- Replication within sets of nodes would raise throughput, at the cost described above.

## Setup and results of 1e07f7d (moved from the manual on 2027-01-08)

48 nodes with 576 disks and 4,096 volumes, one virtual machine per node, with real syncs and the default timing. All figures are of commit `1e07f7d`.

| Target | Result |
|---|---|
| Service gap under 1 s when a site fails | Met in 5 of 5 losses: 0.58 to 0.71 s |
| Service gap under 1 s when a node fails | Met in 3 of 3: 0.54 to 0.64 s |
| Service gap under 0.3 s when a disk hangs | Met in 3 of 3: 0.17 to 0.20 s |
| No false failover in 30 minutes | Met: no site, node or disk was evicted |
| No lost or wrong data | Met: no anomaly in 4.7 million transactions, through the power loss of each site and a rebuild from empty disks |
| 20,000 tx/s with p99 under 50 ms | **Missed:** that rate is sustained, but with a p99 of 226 to 302 ms |
| 80% of linear scaling from 12 nodes | **Missed:** 55%. The highest committed rates are about 35,000 tx/s with 48 nodes, and 15,700 with 12 |

### Setup

| | |
|---|---|
| Nodes | 24 per site. Each has 4 AMD EPYC virtual cores and 16 GiB. Processor speed differs between machines by up to a factor of 2. |
| Stolen time | Over 30 minutes, 4% of the median node's machine, 11% of the worst, and 20% of one controller's |
| Disks | 12 directories on one ext4 loop device; `capacity_mib = 600`, `log_retention_mib = 128`; two copies per site |
| Controllers | Each on its own 2-core machine |
| Generators | 8-core machines in neither site |
| Network | Tunnels that run on the machines' own cores. A round trip inside a site takes 2.5 ms when idle. The link is set to 4 ms and 1,000 Mb/s. |

The tunnels and the stolen time dominate the latencies, so these figures do not predict a physical network.

Every figure but those of throughput comes from one 39-minute run of the [registry workload](../../docs/workload.md): 2,000 transactions and 2,000 lookups a second on 3,800 connections.
It had no fault for 30 minutes, and then the faults below. No request failed or was refused, all 10 million keys were read back, and the history has no anomaly.
The run used the library behind this command, with a phase for each fault:

```sh
twinstore-lab workload --config client.json --threads 6 --duration-s 2350
```

### Thirty minutes at peak load

| | |
|---|---|
| Counter transactions | 3,611,021; p50 31 ms, p99 67 ms |
| Lookups | 3,611,320; p50 5 ms, p99 24 ms |
| Longest service gap | 0.42 s |
| Evictions | None |
| Node process | 0.38 to 0.70 cores; 274 to 319 MiB resident at the end |

### Service gap

A gap is the longest of any volume, as [workload.md](../../docs/workload.md#check-a-history) defines it. A hang's gap covers the commits that began from 0.5 s before it to 1.5 s after.
Processes were stopped with `SIGSTOP`, a site's together with its controllers. Power loss discards unsynced writes. Each fault took one map revision, and nothing else was evicted.

| Fault | Gap | Back after | Gap from then on | From then to full redundancy |
|---|---|---|---|---|
| A disk hangs | 0.17, 0.20, 0.18 s | 3 s | under 0.1 s | 2 to 4 s |
| A node stops | 0.54, 0.64, 0.59 s | 5 s | 0.09, 0.14, 0.12 s | 5 to 6 s |
| North stops | 0.62 s | 7 s | 0.46 s | 22 s |
| South stops | 0.60 s | 7 s | 0.56 s | 15 volumes still had three copies at the next fault, 44 s later |
| South loses power | 0.58 s | 9 s | 0.28 s | 35 volumes still had three copies 49 s later |
| North is cut off, and then loses power | 0.69 s | 10 s | 0.31 s | 1,008 volumes still had two copies 47 s later. None caught up in the first 27 s. |
| North stops, and its disks are emptied | 0.71 s | 8 s | 0.33 s | 227 s |

Each site failed within a fraction of a second. One that fails gradually costs the duration of its failure plus about 0.5 s. A single connection that goes silent is replaced after 1 s, and its volumes
wait that long; an earlier build had one such gap of 1.17 s. Both cases are described above.

### Rebuild under load

The last fault above rebuilt North's 8,192 copies of an estimated 14 GB of records over the link. Half of the volumes had a copy in North after 60 s, and all after 199 s.

| Phase | Counter p50 | Counter p99 | Lookup p99 |
|---|---|---|---|
| Healthy, 30 minutes | 31 ms | 67 ms | 24 ms |
| Failover, 5.5 s | 35 ms | 543 ms | 323 ms |
| Rebuild, 227 s | 39 ms | 97 ms | 37 ms |
| Restored, 10 s | 33 ms | 69 ms | 25 ms |

### Throughput

Two generators, one per keyspace, each offer half of the rate for 5 s a step. [workload.md](../../docs/workload.md#compare-with-postgresql-and-etcd) describes the transaction. The table has the ranges of
three runs on new clusters, after one step of warm-up, with the latencies of the slower generator. The 12 nodes ran on other machines of the same size.

```sh
echo '1000 5000' | twinstore-bench load twinstore client.json --keyspace north --key-count 100000 --threads 6
```

| Offered tx/s | 48 nodes: committed | p50 | p99 | 12 nodes: committed | p50 | p99 |
|---|---|---|---|---|---|---|
| 500 | all | 23 to 28 ms | 45 to 296 ms | all | 23 to 26 ms | 37 to 42 ms |
| 2,000 | all | 27 to 31 ms | 53 to 65 ms | all | 33 to 40 ms | 60 to 64 ms |
| 8,000 | all | 53 to 63 ms | 97 to 203 ms | all | 66 to 87 ms | 128 to 226 ms |
| 12,000 | not run | | | all | 101 to 124 ms | 215 to 260 ms |
| 16,000 | not run | | | 14,800 to 15,400 | 166 to 224 ms | infinite |
| 20,000 | all but 0 to 0.04% | 120 to 136 ms | 226 to 302 ms | 14,500 to 15,900 | 350 to 463 ms | infinite |
| 28,000 | all but 0 to 0.7% | 163 to 187 ms | 317 to 491 ms | not run | | |
| 36,000 | 33,600 to 36,000 | 199 to 268 ms | 472 ms to infinite | not run | | |

A failure counts as infinite. The generators open connections as they need them, so these runs did not hold 3,800. No answer was wrong. Nothing was evicted.

**The bottleneck is the cost of a packet on these machines.** A transaction crosses the network about 11 times in sequence, and at 20,000 tx/s a bare UDP round trip inside a site takes 6 ms.
Six independent keys make the traffic all-to-all, so with 47 peers few messages share a write. An event loop then spends 1.0 ms on a transaction at the highest rate, against 0.6 ms with 12 nodes.

[Packets](scale.md#packets) has what was tried: one connection per pair of peers, spaced writes and syncs, placement within sets of nodes, more generators, and pinned or real-time event loops.
None brought p99 under 200 ms at 20,000 tx/s. The runs were not repeated on a physical network.
