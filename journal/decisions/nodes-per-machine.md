# Several nodes on a machine

Model-written. [deployment.md](../../docs/deployment.md#machines) describes the result, and [protocol-rules.md](protocol-rules.md) its rules M1 and M2.

## Problem

A node's one event loop spends about 280 us on a transaction, so a machine passed 3,040 tx/s on one core and 4,160 on four or six. The registry therefore needed 48 machines.
Several nodes could already share a host, but counted as independent: one machine could hold both of a site's copies, with `HEALTH_OK`.

## Options

Only the last was built. The others were judged from the [profile](commit-path-work.md#what-is-left).

| Design | Verdict |
|---|---|
| Threads for sockets and TLS | These are 115 of the 280 us, which bounds the gain at 1.7x. A hop between threads costs 29 us. |
| Several loops in one node, each with some volumes | Every message, lease, commit log and report needs an address below the node. The result is the next row, written twice. |
| Several nodes as threads of one process | It saves the units and directories. Logging, signals and the host cache are per process, and one failed assertion would stop all. |
| **A process for each node, with the machine as the failure domain** | No change to the commit path. Heartbeats and connections grow with the nodes, so the default stops at 48 in a cluster. |

## What had to count machines

Commits and recovery count disk groups, not nodes, so they did not change. By default a machine with several nodes lies in one group; [one that spans two](#a-machine-in-two-disk-groups) needed a rule of its own.

| Rule | With nodes counted |
|---|---|
| Independence of copies, and a volume's target | Both copies on one machine |
| A lost site | A site of one machine with 6 nodes and three with 1 was lost with that machine. |
| The cover of cuts | That machine, cut from the other three, evicted them. |
| Overload | One isolated machine forms several disjoint pairs, which delayed its eviction by 3 s. |
| Slow nodes | A slow machine was more than an eighth of the nodes, and so never bypassed. Its nodes also measured each other. |
| A stall of all disks of a node | One node's disks seemed to hang alone. |

Each node weighs an equal share of its machine. With one node per machine every rule gives its former result, and the recorded seeds replay.

## A machine in two disk groups

A site with fewer machines than groups used to spread each machine's disks over several groups, and an operator still can. With the other site down, one machine could then hold both copies of a write, and its destruction lost that write.
It happened when it was the last machine, or when the other site failed while a copy moved between its disks. Both were found by reading; the simulator's durability check counted only groups.

| Option | Verdict |
|---|---|
| Refuse such topologies | Released clusters have them, and a disk's group cannot change. |
| Count machines where an owner decides whether it may commit | Recovery skips a past configuration that could not commit. An operator can rename machines afterwards, and recovery would then skip one that did commit. |
| Add a member on another machine, but keep writing on the last one | It fixes the move, and leaves the loss. |
| **The controller never chooses two groups of a single machine** | Chosen. It adds a member on another machine, or keeps one group, in which nothing commits. Commits and recovery are unchanged. |

The price: a site of two machines stops writing when one of them fails while the other site is down, as it always did with one group per machine.
The spreading then gained nothing, and made a site of three machines impaired when one was suspended, so the default is now one group per machine.
One function, `count_failure_domains()`, replaced the separate counts of groups in readiness, suspension, the winner of a link cut, status and placement.

## Which nodes share a machine

| Evidence | Use |
|---|---|
| The host of the peer address | The default, so that existing topologies become safe without an edit. It is wrong behind a translated address, and a site with one host could hold no second copy, so such a site ignores it. |
| A stated name | Decides. Nodes report it, so it can be corrected later. |
| `/etc/machine-id` | Not used: cloned virtual machines share it, and containers do not. |
| The kernel's boot id | Only a finding. It changes at each boot, and is unknown while a node is down. |

## How an existing machine gains nodes

Draining disks and adding them as new nodes would copy most of the machine's data twice. A disk's label names the cluster and the disk, and not the node, so it can change its node in place.
Only leases tie a disk to a node, and only through configurations (M2). A suspended machine is in none, and its disks return as stale copies that catch up.
The disk's file lock and the map keep the former node from using it, so an outdated topology file is harmless.

- The first version omitted a handed-over disk from the former node's report too early. 7 of the first 30 seeds with machines hit an assertion, because that node still retained a commit log of the disk.
- A forced recovery can lose the handover. A disk only ever goes to a new node, so the merge of the outline takes the higher node id.
- The first start needs a majority of the topology's nodes to report no map. Controllers' files lack added nodes, so one emptied machine could have been that majority. The count now includes the highest id that reports.

## Measurements

[performance-before-0.3.md](../measurements/performance-before-0.3.md#cores-of-one-machine) has the rates: 3.5 times one core's within the limit on p99, against a gate of 3 and a target of 5. One node gains nothing from 8 cores.
The change adds nothing to the commit path, so the whole gain is that of more processes.

- At saturation a transaction costs the machine 120 to 170 us with one node and about 200 with six, whose locks and reads then cross sockets. That bounds the ratio at 5 to 7. The six nodes then used about 6 of their 8 cores.
- On 4 cores, with the rest of the cluster on 6 quiet ones, one run each: 3 nodes passed 14,863 tx/s and one node 8,320. So a quiet machine gives one node more than the table shows.
- **3 nodes for 4 cores was not compared with other ratios.** It follows from the profile, in which the loops take 78% of a node's time.
- A first attempt with four copies and four busy machines was useless: the host withheld 4 to 10 cores, and p99 exceeded 50 ms at any rate. So there is no figure for a whole cluster of such machines.
- Beside 80 runnable compilers, the first run of the final method reached only 15,752 tx/s with 5 of the 8 cores in use: the other site was the limit.
