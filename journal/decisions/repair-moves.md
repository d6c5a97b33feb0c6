# Repair priorities and lagging nodes

Model-written.

## Priorities

Licence records are a small part of the bytes, and had no second site until a rebuild's last hours. A keyspace now has one of three priorities.

| Choice | Reason |
|---|---|
| It ranks below the number of copies and sites | An image's last copy is in more danger than a record with two. With one copy per site, records that already have a second copy in their site therefore wait for images that have none. |
| Three levels, not a number | A fetch that waits at its source does not count against the slots of a higher level, so the levels bound the memory. |
| Both the target and the source apply it | The test fails with either alone. A target's idle disks fetch images, which would share the link equally. |

## Lagging nodes

A slow machine set the end of a rebuild, because its copies stayed on it.

| Option | Verdict |
|---|---|
| Move by each node's estimated finishing time | On a full link, a node's rate is its share and not its capacity. |
| Compare the nodes' storing speeds | Photos store five times as fast as records, and many volumes faster than one. A last large volume would move from node to node. |
| **Move from a node whose storing is the bottleneck to one with under half of its pending bytes** | Chosen. It needs no state in the controller, and equal nodes never trade. |

The slow node keeps about two volumes. It also remains the source for the second copies of those that it has finished.

| Seconds to full redundancy; one run each | Equal nodes | One slow, without moves | With moves |
|---|---|---|---|
| Lab: 1.5 GB of photos in 144 volumes, 500 Mb/s, four targets, one with 6 MB/s of disks instead of its share of 16 | 29.5 | 87.9 | 36.8 (1.25x) |
| `LaggingNodeTest`: six targets with 16 volumes each, one ten times as slow | 14.1 | Over 95 | 28.2 |

A wrong first version took the backlog from the link's rate, which is reported only after 256 KiB. The slowest nodes then never counted as lagging.
