# Pacing reads across the link

Model-written. The problem is [IS2](../bugs/bug-IS2-large-reads-suspend-site.md). `TransferWindow` has since been [replaced](congestion-window.md).

## Options

| Option | Verdict |
|---|---|
| A bulk lane for every large read | Not built. The link is one FIFO queue, so mirroring still waits. |
| Let the controller excuse a backlog while reads are large | Not built. Commits would still wait for seconds. |
| The repairs' `LinkWindow` | Not built. It starts at 1 MB/s and grows by a quarter in each heartbeat interval at most. |
| The staged values' window | Chosen, and extracted as `TransferWindow`. It starts at 256 KiB and doubles in each round trip. |

## The resource

- **Bound.** Each node has one window for reads, with a target of 25 ms. Refusable messages wait up to 32 MiB for each flow and 128 MiB in all, or 64 MiB below counters.
- **Order.** Weighted fair queueing, with weights of 64, 8 and 1 for counters, batch work and reports. Strict priority would let one office starve the backups.
- **Compatibility.** A heartbeat field says that a node accepts fragments, so no feature level is needed.

## What failed

- Refusing at a quarter of the timeout left photos waiting for 550 ms, and admission control then refused 6 small reads. A twelfth behind the own flow gives about 200 ms.
- The rate was first sampled whenever messages waited. One stalled connection made it 0, and every other read was refused. It now counts only while the window is full.
- Single samples of the rate refused up to 112 reads of 48 clients on a fast link with starved CPUs. The rate now falls slowly.
- Always fragmenting copies each byte four more times. A message that fits the window now goes whole.
- The office's hash in every `Read` moved three simulated load tests past their limits. It is sent only while the owner has a queue for the node.

## Reads on a fast link

MB/s of Gets through South of North's values, in three alternating runs of 4 s. The lab had 4 nodes on 3 shared CPUs, 10 Gb/s and a 2 ms round trip, and a Python client, so CPUs were the limit.

| Value, clients | 0.3.0 | Paced |
|---|---|---|
| 20 KB, 16 | 91, 85, 85 | 76, 78, 78 |
| 500 KB, 1 | 71, 60, 64 | 64, 60, 63 |
| 500 KB, 16 | 355, 315, 349 | 341, 330, 349 |
| 1 MB, 48 | 347, 336, 337 | 335, 323, 349 |

Two reads of the last row were refused. The first row loses 11%, probably to the acknowledgement of each reply. The paced build had no link-time optimization, and the two builds differ by other fixes too.
