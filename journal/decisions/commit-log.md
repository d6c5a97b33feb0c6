# The commit log

## Problem

With [logged prepares](commit-protocol.md) a transaction of six keys waited for 24 syncs on up to 24 nodes. On 48 machines its p99 was 120 ms at 2,000 tx/s and 340 ms at 20,000.
Bare message patterns on the same machines gave 50 and 150 ms for that protocol, 36 to 49 and 67 to 97 ms for one log per coordinator, and a collapse at 60,000 tx/s for one log per site.
We built the log per coordinator. Rules L1 to L15 are in [protocol-rules.md](protocol-rules.md).

## Choices

Compared on paper unless there are numbers.

| Question | Options | Choice and reason |
|---|---|---|
| What identifies a record? | A log index; a sequence number; the commit timestamp | The timestamp. The coordinator draws it from its own clock after the last vote, so it increases in a log across owners, and even across a salvage, which reuses indexes. A vote exceeds all that its volume has seen, so a new record is never below a floor. |
| How is a repeated Lock told from the first? | A table of decided attempts, as before; the timestamps | A commit timestamp below the attempt's own vote must rest on an earlier vote. The table, the watermark broadcasts and their cleanup are gone. |
| How does a volume reject a record that it has? | Apply each log's records in order, and keep one number per log; a floor and a short list | The list. In-order application would make unrelated keys wait behind a hot key's follower. |
| Where are unreleased records kept? | Cells; the state in the header | The header. Most are released before the next checkpoint and never reach RocksDB. Checkpoints become rarer as the header grows. |
| Replies without a write | A read lease on the log; an empty record | The record. Commit logs then need no lease, so they fail over without waiting for one, and are ready when the volumes' leases expire. |
| A node without its log | Refuse; append remotely; forward | Forward. A remote append races with "abort what you do not know". A refusal would make a node with failed disks useless to its offices. |
| Planned moves | Hand the locks over; use the barrier | The barrier. In the simulator the pause stays under the 50 ms that the test already demanded. The controller moves nothing while a log does not serve. |
| A removed node's log | Drain and delete it; keep it | Keep it for the next node. Deleting needs a retirement protocol and tombstones; an idle log costs one message per takeover. |
| A record acknowledged in two sites, whose volume logged it in one | Release it when the log is in one site too; keep it | Keep it, up to 12 MiB a log. Otherwise the returning site's log copy catches up in milliseconds and drops it, hours before the volume's copy has it. |
| Settling format 2 prepares | Offline; per key while serving; before opening | Before opening. Nothing logs prepares any more, so answers are final and refusals need no logging. |

## What went wrong

| Found by | Fault | Fix |
|---|---|---|
| 23 of the first 74 seeds | A failed check without a transaction id has a record with no parts. Nothing ever released it. | Release at the tick, not on the last report. |
| 4 of 3,000 seeds | The commit index of an idle log was announced once. If that message was lost, a member kept a released record. Busy volumes had hidden it. | Members acknowledge the index. |
| `SalvageTest` | Adds were doubled, and an old value returned. The log still held records from a salvaged volume's gap, and the takeover replayed them over newer writes. | The volume remembers what it had applied before the gap, and such a record changes only keys with a lower version. [Replaced](../measurements/commit-log-review.md). |
| Reading | Two volumes could wait for each other's logged decision of format 2 attempts with partial participant lists. | Answers include decisions that are known and not yet logged. |
| `C8dSlowClock`, after an unrelated change of timing | An add that began after another was acknowledged could overtake its decision, and get a lower timestamp from a slow clock. A snapshot between the two showed it alone. Logged prepares allowed the same. | While a snapshot of the key is pinned and not closed, an add waits for those that have voted. Always waiting would slow the ledger. Delaying the reply until the owner knows the timestamp misses clients that learn of the commit through another key. |

## On 48 machines (2027-01-08)

48 nodes with 4 cores each, 576 disk directories, 4,096 volumes, two copies per site, a link of 4 ms and 10 Gb/s. The three controller machines and four generators are separate.
One cluster of machines ran `0ede9cc` and then `95d013c`, each on empty disks, with steps of 10 to 15 s. Latencies are of whole transactions (a read and a commit), as the range of the four generators.

| Offered tx/s | `0ede9cc`: committed; p50; p99 | `95d013c` |
|---|---|---|
| 2,000 | all; 39 to 40 ms; 168 to 240 ms | all; 23 to 25 ms; 83 to 180 ms |
| 20,000 | 98.4%; 155 to 161 ms; 849 ms or failed | all; 80 to 86 ms; 197 to 207 ms |
| 30,000 | 24,600; 238 to 311 ms | 29,900; 124 to 140 ms; 387 to 808 ms |
| 40,000 | 25,700 | 36,000 |

Earlier steps of `95d013c` on the same machines were worse: p99 of 350 to 840 ms at 20,000 with a few refusals, and 30,000 committed of 40,000. It committed about 40,000 of 60,000.
One North machine was much slower than the rest, and North's generators had the higher p99.
The targets are **missed**, and the bare message pattern (67 to 97 ms at 20,000) shows that these machines alone exceed 50 ms.
At 20,000 the loops were 82 to 89% busy, the tunnels took 1.7 cores of each node, and the disk threads 0.2. Some disks were evicted as hung at the highest rates.

### Loss of a site

`SIGKILL` of North's 24 nodes under 2,000 transactions and 2,000 lookups a second. Every history was valid.

| Build | Longest gap of a volume, s | Failed counter transactions |
|---|---|---|
| `0ede9cc` | 0.96; 1.18; 0.90 | 293; 0; 0 |
| `95d013c` | 0.92; 0.91 (21 nodes, then 3) | 4; 0 |
| With the change below | 0.94; 0.96; 2.44; 0.77; 0.80 | 0; 0; 83; 0; 0 |

Five earlier losses on other machines, with 50 to 101 GB stored in some, had failed 79, 220, 0, 0 and 565.

The counter limit was refusing the failover's backlog: it took the rate during the stall for the node's capacity. Queues now do not count as saturation for 2 s after a peer is lost.
Busy replies to counters fell from 59 and 89 to between 0 and 19.

The goal of 0.5 s is **missed** here by both builds. In one logged loss, the decision came 0.45 s after the kill (the node timeout, since three nodes lived), and etcd took another 0.09 s. A South node's loop was 55 to 60% busy before a loss,
and 72 to 88% for 0.7 s after it, with a flat profile (kernel 33%, Twinstore 30%, TLS 13%). **The run of 2.44 s is unexplained.** Its median latency was 0.95 s for the 6 s after the loss, so the backlog drained slowly; a slow South machine or the generator would do that.

## The rules in release 0.3.0

[docs/architecture.md](../../docs/architecture.md) summarizes these rules. The constants and exceptions are kept here.

| Topic | Rule |
|---|---|
| Locks | Conditions are shared, adds are compatible with each other, and everything else is exclusive. A read waits for the writes that are locked when it arrives. Checking a condition reads no value. |
| Ranges | A range condition is a shared lock on every key of its range, present or not. Under it, the owner lists the range's keys, and stops at the first that has no condition. Nothing of it is logged. |
| Failed adds | An add that fails its check is tried again under an exclusive lock, since concurrent adds may abort. Its error is stored only if every condition holds in that attempt. |
| Hot keys | A put or delete of a key that has no condition may lock behind up to 63 undecided holders, once their records are appended. Writes are applied in the order of the locks, and while one has waited 1 s, its volume admits no further followers. |
| Conflicts | Requests wait in order of priority, then age. A transaction that blocks an earlier one stops waiting elsewhere, and the server retries it. A read that has waited 100 ms, or a commit that has waited 70% of its timeout, then waits as a counter does. |
| Exactly once | Each [name](../../docs/api.md#transaction-ids) has one cell, which holds its commit, its highest failed attempt or its abort. The volume of the outcome key locks and stores it; for `KEYSPACE/`, the volume that the id hashes to. A mutated keyspace without a name stores a copy in a volume that the transaction writes anyway, so that its backup has the outcome. |
| Repeated requests | Nodes repeat unanswered requests on a timer. A reply with records is not sent again until it is acknowledged or its connection fails, nor, if it exceeds 64 KiB, within 1 s. A lock or a forwarded commit is sent again only if a probe finds it missing. Records that would put over 1 MiB ahead of commits use a bulk connection, and counters have their own. |
| Large results | If the copies of an outcome would repeat over 1 MiB of results, each keyspace stores only its own, and the names of the others. A resend or lookup reads them all. |

A commit log is created once its node's disks are up. The entry of a direct commit is compressed unless it has large values.
The entry node sends a large value to the owner's node, and to its own site's members if the owner is in the other site. If the request has over 256 KiB of such values, it sends them to all members.
The map keeps each earlier UUID of a disk that a volume may need, and others up to 16, with their write counters.
