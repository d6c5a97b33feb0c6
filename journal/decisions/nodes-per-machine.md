# Several nodes on a machine

Model-written. [deployment.md](../../docs/deployment.md#machines) describes the result, and [guarantees.md](../../docs/guarantees.md#counterexamples) its rules M1 and M2.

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

Commits and recovery count disk groups, not nodes, so they did not change. By default a machine with several nodes lies in one group.

| Rule | With nodes counted |
|---|---|
| Independence of copies, and a volume's target | Both copies on one machine |
| A lost site | A site of one machine with 6 nodes and three with 1 was lost with that machine. |
| The cover of cuts | That machine, cut from the other three, evicted them. |
| Overload | One isolated machine forms several disjoint pairs, which delayed its eviction by 3 s. |
| Slow nodes | A slow machine was more than an eighth of the nodes, and so never bypassed. Its nodes also measured each other. |
| A stall of all disks of a node | One node's disks seemed to hang alone. |

Each node weighs an equal share of its machine. With one node per machine every rule gives its former result, and the recorded seeds replay.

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

[performance.md](../../docs/performance.md#cores-of-one-machine) has the rates.
