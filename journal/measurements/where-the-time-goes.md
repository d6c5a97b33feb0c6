# Where the time goes, on 48 machines

## Question

With one node per machine, which resource limits counter latency, the highest rate, a site's failover and its rebuild: the nodes' own computing, sending, the disks, or waiting for each other?
One machine cannot tell, because 48 nodes share its cores, its loopback and its one disk, and none of them is slower than the others. The brief's full size is 48 nodes, so no smaller cluster answers it.
The second run asks which of the first one's findings remain after the partner commit, the cheaper messages, the staged values and the new detection of stalls.
The third asks whether the release's gates hold at that size: the service gap under 20,000 lookups a second, the time and counter p99 of a rebuild, and the rate of a restore.
Each depends on 48 nodes with their own cores and devices. It adds a store of six machines while backups are measured.

## Setup

48 virtual machines with 4 AMD EPYC cores and 12 disk directories on one device each, 4,096 volumes, four copies and the default timing. Controllers had three more machines, and each site two generators with 8 cores.
The link has 10 Gb/s. The virtual network runs on the machines' own cores: an idle round trip takes 2.4 ms inside a site and 4.7 ms across the link. The hypervisor withheld 5 to 9% of the
mean machine, and up to 64% of single ones. **These latencies do not predict a physical network.** Each row is one run. [docs/scale.md](../../docs/scale.md#repeating-it) has the commands.

The main job is the registry workload, 2,000 transactions and 2,000 Zipf lookups a second from both sites, on 96 GB of photos and 5 GB of records. North's nodes and controllers are killed, and return empty 21 s later.
The other rows are 8 s steps of the benchmark transaction with three conditions. Both histories of the main job passed the checker, and no step had a wrong answer.

## 1212f66

The shares are of all the storage machines' CPU time, until 90% had finished. *Sending* is the event loop's kernel time and the bulk thread, plus everything outside the node, which is the virtual network.
*Disk* is the disk threads plus I/O wait. *Waiting* is idle time, in which the node waits for messages, plus the time that the hypervisor withheld.

| Phase | Took | Limit | 50%; 90%; all finished, s | p50 / p99, ms: transaction; lookup | Computing; sending; disk; waiting, % | Why the last were last |
|---|---|---|---|---|---|---|
| Store 96 GB of photos | 145 s | 38 s (a) | 140; 143; 145 | | 6; 32; 10; 47 + 5 | No tail. The last three lost 10 to 20% to the hypervisor. |
| Healthy | 25 ms | 10 ms (b) | | 25 / 175; 5.3 / 61 | 6; 23; 4; 60 + 8 | A slower machine: 54% withheld |
| Failover | 0.79 s | 0.42 s (c) | 0.78; 0.79; 0.79 | 24 / 644; 7.0 / 582 | 8; 22; 4; 59 + 7 | No tail: all wait for the lease and the map |
| South alone | 23 ms | 9 ms (b) | | 23 / 98; 6.9 / 32 | 7; 24; 5; 57 + 8 | A slower machine: 22% withheld |
| Rebuild 99 GB, twice over | 136 s | 79 s (d) | 93; 102; 136 | 33 / 210; 6.5 / 71 | 6; 32; 9; 46 + 7 | A fault: one node's disks were held down for 46 s |
| 2,000 tx/s, owners at both sites | 28 ms | 12.5 ms (b) | | 28 / 99 | 5; 22; 4; 62 + 8 | A slower machine: 61% withheld |
| 20,000 tx/s | 73 ms | 12.5 ms | | 73 / 244 | 10; 39; 7; 37 + 6 | Slower machines, with loops 87 to 95% awake |
| Highest rate | 29,200 of 30,000 tx/s; 40,000 of 60,000 | 600,000 (e) | | 136 / 437 | 12; 38; 7; 35 + 8 | The median loop is 89% awake, the last 98% |
| 20,000 lookups/s and 2,000 tx/s | 5.3 ms | 3.6 ms (f) | | 27 / 75; 5.3 / 24 | 6; 23; 4; 62 + 5 | Slower machines: 18 to 35% withheld |
| 100,000 lookups/s and 2,000 tx/s | 12 ms | 3.6 ms | | 41 / 79; 12 / 30 | 7; 27; 4; 58 + 5 | The same machines |
| 8,000 adds/s to one key | 50 ms | 12.5 ms | | 50 / 189 | 8; 35; 6; 45 + 5 | Slower machines, not the key's owner |
| 1,000 tx/s on Zipf 0.9 keys, and 20,000 lookups/s of the same keys | 58 ms | 12.5 ms | | 58 / 710; 17 / 482 | 6; 24; 4; 61 + 5 | Waiting for others: reads of the hot keys wait for their locks. Their owners have 2 to 5 times the requests, and loops that are half asleep. |
| South alone without one node, 2,000 tx/s and 20,000 lookups/s | 23 ms; the node's 8 GB in 13 s | 9 ms | | 23 / 99; 5.1 / 22 | 8; 25; 4; 58 + 6 | Slower machines: 15 to 26% withheld |
| The same, highest rate | 10,000 tx/s; 18,100 of 20,000 | 440,000 (e) | | 42 / 115 at 10,000 | 11; 34; 6; 42 + 6 | The median loop is 83% awake, the last 94% |

Percentiles are medians over the generators. One of them lost 34 to 51% of its time to the hypervisor, had up to 10 times the others' p99, and dropped 0.4 to 0.8% of all lookups in the two rows with 100,000 lookups and one site.
A generator drops an arrival once 0.25 s of arrivals are in flight. The two hot-key rows had one generator, which lost 28%, and South's offices also sent 1,000 transactions and lookups a second then.

How the limits were counted:

- (a) Each byte crosses the link once, half of them in each direction, at 1.25 GB/s.
- (b) One round trip to read, one from the client to a node, one to the farthest copy, and a sync of 0.7 ms. The read stays in the site for most of the main job, and the copies do when South is alone.
- (c) The lease of 0.4 s, which is a setting, plus four round trips for the map and the takeover. The hardware alone would allow about 0.02 s.
- (d) One copy of each byte across the link. The second is made inside the site meanwhile.
- (e) The link at 2.1 KB a transaction. The cores would allow 910,000 tx/s at the roofline of 210 us, and 23 machines 440,000.
- (f) One round trip to the owner, which is across the link for half of the keys.

### Findings

1. **One event loop is the ceiling, and packets are its work.** At the highest rate the loops are 89 to 94% awake, a fifth of that queued for a core, while the machines are 36% idle. A transaction then costs the loops 0.9 ms.
   2,000 tx/s add 110 packets per transaction to the 3,600 a second of an idle node, whose loop is 11% busy. The network outside the node takes twice the CPU of the node.
2. **At the registry's load the machines wait, for round trips in sequence.** The read of three keys takes two (8.7 ms), because one node forwards it to the other owners. The commit takes three and a sync (18 ms). The loop's queue (0.5 ms) and the sync (0.8 ms) hardly matter.
   p99 is set by single slow machines, since a transaction touches about ten. One with 61% of its time withheld answered in 35 ms against 10, and was not bypassed.
3. **Working disks are evicted, and that made the rebuild's tail.** 31 events declared 90 disks hung or slow, and most were up again within the second. At 40,000 tx/s, one node had 13 such evictions with its device under 25% busy and its loop 98% awake.
   In the rebuild the link was full until 84 s. Then one node's syncs took 34 ms, and its disks were held down for 16 s, evicted again at 62 ms, and held for 30 s more. Its last 0.3 GB were not placed elsewhere, and took 4 s once it was up.
4. **A photo costs 7.6 times its size in network traffic and 14 times in writes,** against 4 for each.

## 8b7a3c1

The same job and limits, on other machines, so differences of under a third mean little. North's generator lost 38 to 46% of its time to the hypervisor. The main job's percentiles and the failover are therefore South's alone,
with the first run's figures from South in parentheses. Both histories passed the checker, and no step had a wrong answer.

| Phase | Took | Limit | 50%; 90%; all finished, s | p50 / p99, ms: transaction; lookup | Computing; sending; disk; waiting, % | Why the last were last |
|---|---|---|---|---|---|---|
| Store 96 GB of photos | 177 s | 38 s | 171; 174; 177 | | 6; 27; 15; 44 + 8 | No tail; all wait for others. 35 disks were evicted, and slow nodes bypassed 6 times. |
| Healthy | 22 ms | 10 ms | | 22 / 136; 4.3 / 38 (26 / 178; 4.6 / 69) | 5; 22; 4; 61 + 7 | Slower machines: 28 to 35% withheld |
| Failover | 0.63 s | 0.42 s | 0.56; 0.57; 0.63 | 25 / 463; 4.4 / 343 (18 / 543; 4.2 / 501) | 8; 22; 5; 58 + 7 | No tail |
| South alone | 23 ms | 9 ms | | 23 / 116; 3.8 / 40 (18 / 88; 4.4 / 28) | 6; 22; 5; 58 + 9 | Slower machines: 26 to 31% withheld |
| Rebuild 99 GB, twice over | 95 s | 79 s | 91; 93; 95 | 28 / 133; 4.4 / 41 (32 / 169; 6.3 / 55) | 6; 32; 10; 45 + 7 | No tail. The link limited the sources 91% of the time. |
| 2,000 tx/s, owners at both sites | 29 ms | 12.5 ms | | 29 / 99 | 5; 22; 4; 60 + 9 | A slower machine: 49% withheld |
| 20,000 tx/s | 73 ms | 12.5 ms | | 73 / 618 | 10; 39; 7; 37 + 7 | Loops 77 to 94% awake |
| Highest rate | 26,800 of 30,000 tx/s; 44,400 of 60,000 | 600,000 | | 98 / failed | 11; 40; 7; 36 + 7 | The median loop is 83% awake, the last 95%. Slow machines refuse. |
| 20,000 lookups/s and 2,000 tx/s | 4.2 ms | 3.6 ms | | 26 / 120; 4.2 / 17 | 5; 25; 5; 60 + 6 | No single cause |
| 100,000 lookups/s and 2,000 tx/s | 8.1 ms | 3.6 ms | | 36 / 110; 8.1 / 24 | 7; 28; 4; 55 + 6 | A slower machine: 45% withheld |
| 8,000 adds/s to one key | 68 ms | 12.5 ms | | 68 / failed (3%) | 7; 33; 5; 46 + 9 | Slower machines; the only generator lost up to 27% |
| 1,000 tx/s on Zipf 0.9 keys, and 20,000 lookups/s of the same keys | 636 ms | 12.5 ms | | 636 / failed (7%); 1,026 / failed (45%) | 4; 18; 3; 67 + 8 | Waiting for locks, with loops 18 to 31% awake. The only generator lost up to 46%, so the product's share is unknown. |
| South alone without one node, 2,000 tx/s and 20,000 lookups/s | 21 ms | 9 ms | | 21 / 78; 3.6 / 16 | 7; 26; 5; 56 + 7 | A slower machine: 24% withheld |
| The same, highest rate | 10,000 tx/s; 19,200 of 20,000 | 440,000 | | 41 / 219 at 10,000 | 10; 34; 8; 39 + 8 | The median loop is 78% awake, the last 92% |

| Finding | Now |
|---|---|
| 1. The loop and its packets | **Stands.** At the highest goodput a transaction costs the loops 0.75 ms instead of 0.9. A node sends more packets at 2,000 tx/s than before, 9,200 a second against 8,300. |
| 2. Round trips in sequence | **Stands.** The commit still takes 19 ms and the read 8.3. We infer that the partner commit trades a link round trip for hops inside a site, which cost half as much here. |
| 3. Evictions and the rebuild's tail | No disk was evicted at any rate of transactions, and one in the rebuild, which is within 1.2 times its limit. No machine stalled as long as in the first run. Storing photos still evicts disks. |
| 4. The cost of a photo | 4.8 times its size in network traffic, and 6.2 times in writes. **Yet storing them took longer,** with machines 44% idle; each sender has only four commits in flight. |
| New: counters are refused before the cluster is full | A site's loss under 20,000 lookups/s failed 396 of 16,000 transactions, and then a node's loss 143, against none before. 19 failed at 10,000 tx/s. The last errors were "the cluster is overloaded". |

North's generator had 10 failed transactions, saw the owners resume after 0.8 to 2.7 s, and measured a gap of 33 s on one volume. South's longest gap was 0.57 s. A refused write starts a gap that lasts until
that generator next writes the volume, which it rarely does to the other site's volumes. That fits, but the history was not kept, so it is not proven.

**What stands in the way of twice the limit:** five round trips in sequence where the limit has three, a single loop that spends a fifth of its time queued for a core beside the virtual network, and single slow machines in every transaction's path.

## 5786da36

Other machines again, with 2.2 and 4.5 ms idle round trips, and 1 to 4% withheld from the mean machine. Each site had four generators with 6 cores. The data was 87 GB of photos and 10 GB of random records, and grew to 110 GB.
Settings were the defaults, except for the log's retention. The limits are those above. All 120 histories of the finished runs, with 3.5 million commits, passed the checker, and no step had a wrong answer.

| Phase | Took | Limit | 50%; 90%; all finished, s | p50 / p99, ms: transaction; lookup | Computing; sending; disk; waiting, % | Why the last were last |
|---|---|---|---|---|---|---|
| Store 87 GB of photos | 156 s | 35 s | 149; 154; 156 | | 7; 34; 18; 39 + 1 | No tail. One node was bypassed and then evicted for a second. |
| Healthy, 2,000 lookups/s | 23 ms | 10 ms | | 23 / 55; 4.9 / 17 | 7; 29; 5; 58 + 2 | Slower machines: 8 to 11% withheld |
| Healthy, 20,000 lookups/s | 25 ms | 10 ms | | 25 / 142; 4.9 / 54 | 7; 32; 5; 54 + 2 | Slower machines: 21 and 33% withheld |
| Failover, 2,000 lookups/s | 0.71 s | 0.42 s | 0.66; 0.68; 0.68 | 25 / 517; 6.7 / 436 | 9; 28; 6; 55 + 1 | No tail |
| Failover, 20,000 lookups/s | 1.27 s | 0.42 s | 1.13; 1.14; 1.22 | 42 / 986; 10 / 746 | 14; 35; 6; 42 + 3 | No tail: all nodes work off a backlog |
| Rebuild 101 GB, twice over | 124 s | 79 s | 109; 121; 122 | 35 / 128; 6.8 / 43 | 7; 38; 12; 42 + 2 | No slow machine. The window needed 60 s to reach 1,100 MB/s, and the second copies 18 s after the first. |
| Rebuild a disk group, 53 GB | 75 s | 36 s (g) | 69; 73; 75 | 38 / 189; 6.7 / 61 | 7; 31; 8; 51 + 2 | 1,150 MB/s for 35 s, which is 18 sources at their minimum rate. Then 6 targets had finished, and the rest fell to a few. |
| South with 17 nodes rebuilds 57 GB of last copies, 20,000 lookups/s | About 70 s | | | 306 / 1,882; 65 / failed (7%) | 12; 44; 16; 24 + 4 | No CPU: loops 91% awake, a third of that queued |
| Back up 111 GB | 252 s | Not known | | | 5; 19; 2; 71 + 2 | 690 MB/s for 150 s, with the store's machines 61% busy. A few partitions took the last 70 s alone. |
| Restore 111 GB and about 5 million outcomes | 1,278 s | 44 s (a) | | | Idle 46 to 75% | One process writes the outcomes, in 745 s. The first pass took 163 s, and the records 370. |
| 2,000 tx/s, owners at both sites | 28 ms | 12.5 ms | | 28 / 52 | 6; 28; 5; 59 + 3 | No single cause |
| 20,000 tx/s | 103 ms | 12.5 ms | | 103 / 319 | 11; 43; 8; 35 + 4 | Loops 84 to 95% awake |
| Highest rate | All of 30,000 tx/s; 33,400 of 60,000 | 600,000 | | 157 / 509 | 13; 42; 8; 34 + 3 | The median loop is 89% awake, the last 98% |
| 100,000 lookups/s and 2,000 tx/s | 5.9 ms | 3.6 ms | | 37 / 77; 5.9 / 21 | 8; 36; 5; 49 + 3 | A slower machine: 14% withheld |
| 8,000 adds/s to one key | 80 ms | 12.5 ms | | 80 / 383 | 9; 40; 7; 41 + 4 | Slower machines: 37 and 46% withheld |
| 1,000 tx/s on Zipf 0.9 keys | 290 tx/s | | | Failed (71%) | 5; 24; 4; 64 + 3 | Failed conditions. The hottest key's owner has 19 times the requests, and a loop that is 68% awake. |

(g) At the 1,465 MB/s that plain TCP reached inside a site [on earlier machines](../decisions/bulk-transfer.md#measurements-before-release-030).

### Every loss of a site

The gap is the longest of any generator, with their median in parentheses. The scripts' kills were spread over about 0.2 s, which the gap includes. No transaction failed.

| Lookups/s; their token | Connections | Fault | Gap, s |
|---|---|---|---|
| 2,000; writer | 3,800 | North killed; South killed; South paused | 0.75 (0.71); 0.80 (0.71); 0.64 (0.62) |
| 2,000; reader | 3,800 | North paused; South killed | 0.68 (0.64); 0.90 (0.81) |
| 2,000; reader | 3,800 | North killed, before a rebuild | 0.71 (0.65); 0.84 (0.79); 0.81 (0.73) |
| 20,000; writer | 3,800 | North killed | **1.53** (1.08) |
| 20,000; reader | 3,800 | North killed | **1.30** (1.14); **1.27** (1.07); **1.73** (1.42), with 515 failed lookups |
| 20,000; writer, then reader | 20,000 | North killed; South paused | **1.02** (0.90); **1.20** (0.79) |

The losses of 1.30 and 1.53 s had four times the registry's offices, because each generator had all 190. A disk group's six nodes cost 1.15 s at 2,000 lookups a second.

### Every rebuild of an empty site

| Pacing; lookups/s | GB across the link; in all | Seconds | Against plain TCP | p99: during; before; after, ms | Remarks |
|---|---|---|---|---|---|
| Threshold of a sixteenth; 20,000 | 97; 205 | 130 | 1.7x | 269; 142; 236 | Two machines lost 20 and 30% to the hypervisor, and started 6 and 15 s late, because their wipe was slow. |
| The same; 2,000 | 101; 203 | 124 | 1.56x | 128; 55; 68 | |
| An eighth, and 8% free; 2,000 | 108; 240 | 127 | 1.50x | 195; 78; 54 | 1,090 MB/s after 20 s. It followed the disk group's loss, and 24 GB were fetched a third time; we suspect rebalancing onto that group. |
| `fixed-rate`, 400 Mb/s a node; 2,000 | 109; 217 | 117 | 1.37x | 289; 56; 88 | A slow node was evicted three times, and another once. The store's machines were started meanwhile. |
| An eighth, as released; 2,000 | About 110 | 99% after 134; unfinished after 208 | Over 2.4x | Not recorded | Six machines lost 21 to 55%. The cluster was released before the run had ended, so its histories were not checked. |

The last row is an unplanned test of slow machines ([F28](../bugs/bug-F28-starved-source-stalls-a-rebuild.md)). A restore of small records alone was not measured. One attempt failed through a script's error, which started new processes beside the old cluster.

### Findings

1. **No transaction fails at a site's loss under 20,000 lookups a second,** with either token, against 2.5% in the last run. But the gap grows past 1 s. The map changes after 0.4 s, and South's nodes answer from about 0.7 s.
   Meanwhile every waiting lookup takes a connection: a generator's CPU time trebles, and each node's workers spend 0.2 s, presumably on handshakes. Five times the open connections saved about 0.3 s.
2. **The rebuild had become slower,** 1.56x against 1.2x. [The window's lower threshold](../decisions/repair-latency.md#the-sixteenth-is-reverted) explains the slow start, but not all: even a fixed rate carried only 1,120 MB/s and left a tail of 15 s.
   We suspect the pauses of the repair threads, since the targets were limited by their load half of that time. They were not measured by themselves.
3. **Counter p99 is about twice as high in every rebuild.** The targets' loops wait for a core 21% of the time against 7%, and a round trip takes 0.8 ms longer. The link's queue is not the cause.
4. **Outcomes, not records, limit a restore** ([B66](../bugs/bug-B66-restore-of-outcomes-is-serial.md)).
5. **A site of 17 small nodes cannot both repair its last copies and carry the full load** ([F26](../bugs/bug-F26-last-copy-repair-overloads-a-small-site.md)), and a starved node refuses counters ([F27](../bugs/bug-F27-starved-node-refuses-counters.md)).
6. **The loop and its packets remain the ceiling.** No request failed up to 30,000 tx/s, but beyond that 31,000 to 33,000 commit, against 44,400 on the last run's machines. A photo still costs 6.2 times its size in writes.

## The outcome key's own gain

The benchmark and the workload now send an outcome key that the transaction mutates, as the documented calls of the helpers do. That saves the lock of one volume in seven.
Three alternating rounds in one cluster of 6 nodes on 8 cores, with a 4 ms link and steps of 3 s. The cluster slowed from round to round, and the key always ran first.

| | With the key | Without |
|---|---|---|
| p50 at 8,000 tx/s, ms | 19.0; 16.2; 17.7 | 16.3; 17.5; 17.5 |
| p50 at 12,000 tx/s, ms | 18.1; 21.8; 23.6 | 19.5; 22.2; 26.1 |
| Committed of 20,000 tx/s | 18,700; 16,500; 16,300 | 17,900; 16,500; 15,800 |

So it gains at most 4%, which these runs cannot tell from noise. The last row was also limited by the generator's 32 requests in flight per thread and node, which are now 128.

## After 0.3.0

Question: where do 24 senders leave the link idle, and what makes the tail that a quarter of the registry does not have? And what breaks with full disks, splits, a backup, reports, power loss, packet loss and a second failure at once?

Second question: do the new window, the order of copies, the yielding of repairs and the restore on the nodes meet their gates at this size, in alternating runs on the same machines?

The setup is the one above, with generators of 4 cores and builds without link-time optimization. Plain TCP carried 1,310 and 1,300 MB/s on the two sets of machines.
The hypervisor withheld 14% of the mean machine in the first set, and 6 to 9% in the second. Every history passed the checker. Each row is one run.

### The main job

On the second set. The first four rows are of 48de08e0, except the failover, whose run of that build met a hung device.

| Phase | Took | Limit | 50%; 90%; all finished, s | p50 / p99, ms: transaction; lookup | Computing; sending; disk; waiting, % | Why the last were last |
|---|---|---|---|---|---|---|
| Healthy | 28 ms | 10 ms | | 28 / 139; 5.4 / 40 | 6; 24; 5; 56 + 9 | Not examined; in other runs, machines with 28 to 50% withheld |
| Failover | 0.80 s | 0.42 s | 0.78; 0.80; 0.80 | 31 / 611; 7.4 / 447 | 9; 25; 6; 53 + 9 | No tail |
| South alone | 34 ms | 9 ms | | 34 / 170; 7.2 / 65 | 8; 24; 5; 53 + 9 | |
| Rebuild 102 GB, twice over | 105 s | 79 s | 93; 103; 103 | 36 / 169; 7.2 / 56 | 7; 34; 12; 41 + 6 | A fault: disks were evicted 20 times. The link was 92% full until 88 s. |
| 30,000 tx/s (a1b5367d) | 114 ms | 12.5 ms | | 114 / 355 | 13; 40; 7; 35 + 5 | The median loop is 91% awake, the last 98% |
| Lone site of 17 nodes rebuilds 54 GB (d9943f3c) | 55 s | 37 s | | 119 / 1,144; 27 / failed (9%) | 12; 38; 13; 32 + 4 | No CPU: loops 88% awake. 77 of 160,000 transactions failed, and were not traced. |
| Back up 100 GB (a1b5367d) | 186 s | Not known | | | 5; 17; 1; 72 + 5 | The last 60 s had half the rate |
| Restore it (d9943f3c) | 250 s | 39 s | | | 9; 26; 10; 47 + 8 | Disks were evicted 52 times. Keyspaces ended after 72, 198 and 250 s. |

### Every rebuild of an empty site

The second set's rows are in the order of the runs. [The window](../decisions/congestion-window.md) tolerated a queue of some factor times the jitter.

| Build | Steady link rate, MB/s | Link round trip, ms | Caught up; full redundancy, s | Against plain TCP | p50; p99 during, ms | p99 before; after |
|---|---|---|---|---|---|---|
| e47858ed, first set | 390 to 1,110 | 5.5 | Not noted; 143 | 1.89x | 44; 295 | 287; 527 |
| Factor 2 | 1,245 | 11 | 80; 82 | 1.09x | 43; 156 | 69; 108 |
| e47858ed | 900, then 1,180 | 6.4 | 92; 97 | 1.28x | 38; 147 | 109; 118 |
| Factor 0 | 1,190 | 6.3 | 93; 140 | 1.82x | 35; 218 | 99; 120 |
| Factor 1; two transactions failed | 1,220 | About 7.5 | 89; 141 | 1.81x | 35; 200 | 70; 91 |
| Factor 2, with sliced ticks | 1,245 | 10 | 97; 139 | 1.80x | 39; 183 | 101; 117 |
| 48de08e0, the final window | 1,190 | 6.5 | 100; 105 | 1.34x | 36; 169 | 139; 91 |
| The same; real-time loops take 45% of each CPU on six machines | 1,070 | 8.5 | 113; 135 | 1.72x | 63; 365 | 154; 169 |

1. **The link is full from the first seconds,** and second copies keep pace. But on the same machines the final build's one run is no faster in all than e47858ed's one run, and its p99 is no better. The gain that is shown is the start, and the pushed run below.
2. **Stalled devices now make the tail.** From the third run on, single machines' devices stalled for 1 to 3 s with their CPUs idle, mostly in the site that had been written several times over. We infer that the hosts throttle writes.
   Their disks were held down for 15 s and then 30 s, so three runs had 45 s without traffic. [The shorter retry](../bugs/bug-OT12-short-stall-holds-disks-down.md) came afterwards, and ran only in the pushed run.
3. **A standing queue costs the median more than p99.** Factor 2 bought 4% of the rate with 5 ms of queue.
4. **Sliced ticks changed nothing measurable:** the loops took 24% in user mode and 11 to 12% in the kernel before and after.

### Pushed until it breaks

North is cut off, loses power and returns empty. The link then loses 0.5% of its packets for 110 s. A South node is lost at 50 s, and a North node loses power at 80 s. Throughout there are 8 reports and 8 batches a second, a backup, and a split of 1,024 volumes into 4,096.

| | e47858ed, first set | 2c34b1ab, second set |
|---|---|---|
| Data; the split | 140 GB, about half of the disks' room; finished before the failure, beside a bulk load | 102 GB; still running |
| Link, MB/s | 200 to 600 | 450 to 1,160 |
| North has caught up | After over 400 s, or 4x | 135 s, or 1.7x |
| Failed transactions | 5,177 during the split and the load, 94 until the failover ended, and 7 later | None |
| Transaction p50 / p99 in the rebuild, ms | 95 / 713 | 55 / 288 |
| Commits checked | 1.24 million | 737,000 |
| The backup | Finished and verified | Unfinished ([B67](../bugs/bug-B67-outcome-scan-is-slow-with-many-volumes.md)) |

The machines and the data differ, so the columns do not isolate the code. The first run led to [OT11](../bugs/bug-OT11-split-stops-volumes.md), and to the end of the cluster-wide yield to last copies. The disks were never full.

Unsynced writes were dropped in a run of its own, of f3540e78 on a new cluster: North lost power, then South, then both. The first two failed no transaction, with gaps of 1.1 and 0.65 s.
After the third, all volumes served again 5 s after the restart. The 220,000 commits passed the checker.

### What stands in the way

| Target | Measurement |
|---|---|
| Rebuild within 1.1x | The window leaves 8% of the link free so as to keep no queue, and each evicted disk adds its backoff to the end. Without both, one run took 1.09x. |
| p99 within 1.25x | On the machines, healthy p99 itself varies from 69 to 154 ms. Targets' loops wait for a core 22% of the time against 7%, with the tunnels taking 30% of the CPUs. On one quiet machine, the remaining link queue is [nearly the whole cause](../decisions/rebuild-order.md). |
| Restore of 100 TB a day | The machines are 47% idle, their devices stall, and the last keyspace ran alone for 50 s. What the tasks wait for was not traced. |
| 2.5x PostgreSQL | [A flat profile](../decisions/hot-key-coordination.md#what-stands-in-the-way-of-25-times-postgresql), and the stalls of one shared device. |
