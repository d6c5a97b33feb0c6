# The loss and return of a site, on 48 machines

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

## Open

- On a machine whose time is stolen, all 12 disks are slow or stall together. They are evicted a few at a time, return, and are evicted again: 82
  revisions in 30 minutes. No commit failed. Judging the node as a whole would need fewer revisions.
- Heartbeats go between all pairs, and with more peers fewer messages share a packet. Neither effect on throughput was isolated.
