# The partner commit: one link round trip

Model-written. [architecture.md](../../docs/architecture.md#one-link-round-trip) describes the result, and [protocol-rules.md](protocol-rules.md) its rules P1 to P4.

## Problem

A commit with an owner in the other site crossed the link four times: lock, vote, append and acknowledgement. With a 4 ms link its median was 8.6 ms, against a floor of one round trip and one sync.
It held its locks as long, which bounds the rate of a conditional key.

## Options

| Design | Link round trips | Why not, or what it costs |
|---|---|---|
| Prepare in each volume, as release 0.1.0 did | 1 | Twice the messages, and it waits for 28 disks. It reached 25,700 tx/s against 36,000 on 48 machines. |
| Lock shards with their own logs | 1 | Conditions name versions of any age and ids last days, so it still visits the volumes. |
| The entry node collects its site's votes, and then hands the attempt over | 1 | An attempt has two coordinators in turn, and wounds and queries reach the wrong one. |
| **A partner coordinates from the start** | 1 | About seven more packets. |

The first three were counted and modelled, not built again. A seeded model of the rules (2.1 million runs, 22 planted removals) preceded the code.

The code differs from that model in three ways, each of which removes a mechanism:

- **Owners vote straight to the partner.** The model had the entry node relay the votes. That costs a hop and state at the entry node. A vote may now overtake its plan, so the partner keeps it for 1 s.
  The same store keeps an early wound, so wounds need no repetition. An owner always votes to the log's owner, whoever sent the Lock.
- **The attempt's id is the call's id.** A forwarded call already runs at most once, so a repeated plan cannot reuse votes. The watermark is needed only against an attempt that was aborted before its plan came.
- **The partner repeats every decision.** Three redundant messages replace the question of who decides after a lost acknowledgement.

## When it is used

Only for counters, up to 64 KiB, while the entry node's loop is under 60% busy. That is the point at which the loop starts to delay its log entries to save processor time, and the highest rate
then does not depend on this path at all. The share of extra processor time, "about a fifth", is counted from packets; see below for what was measured.

Only the partner can abort an attempt. If the link is cut and the controllers have no quorum, the keys of the transactions that began before the entry node noticed the cut stay locked, also for reads.
Before, that held only for records that were already appended. The entry node therefore uses no partner while any party is unreachable.

## Gain

One machine, disks in memory, a 4 ms link, six keys at both sites. The two builds were 4bf82d15 and the partner commit together with [flat cell lists](commit-path-work.md) and the new volume files, neither of which waits on the link.
They ran alternately, on nine server cores.

| | Before | After |
|---|---|---|
| Median commit at 2,000 tx/s, 12 nodes, two runs, ms | 8.6; 8.7 | 4.9; 4.8 |
| p50 / p99 of the read and the commit, ms | 12.9 / 22; 13.0 / 20 | 9.1 / 13; 8.9 / 13 |
| Event loops' time per transaction, us | 1,602; 1,629 | 1,712; 1,672 |
| One conditional key at 80 tx/s, 6 nodes, one run: p50 / p99 with retries, ms | 16.7 / 143 | 9.6 / 46 |

A real disk adds one sync to both. The loops' time rose by only 5%, but the second build also has other savings, so that is a lower bound of the cost.

## Tests

Three quarters of the simulator's seeds use partners. Tests whose faults select the log of the node that receives a request turn them off, and so still test that path, which busy nodes take.
