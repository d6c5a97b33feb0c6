# The commit log

## Problem

With [logged prepares](commit-protocol.md) a transaction of six keys waited for 24 syncs on up to 24 nodes. On 48 machines its p99 was 120 ms at 2,000 tx/s and 340 ms at 20,000.
Bare message patterns on the same machines gave 50 and 150 ms for that protocol, 36 to 49 and 67 to 97 ms for one log per coordinator, and a collapse at 60,000 tx/s for one log per site.
We built the log per coordinator. Rules L1 to L15 are in `docs/guarantees.md`.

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
| `SalvageTest` | Adds were doubled, and an old value returned. The log still held records from a salvaged volume's gap, and the takeover replayed them over newer writes. | The volume remembers what it had applied before the gap, and such a record changes only keys with a lower version. [Replaced](commit-log-review.md). |
| Reading | Two volumes could wait for each other's logged decision of format 2 attempts with partial participant lists. | Answers include decisions that are known and not yet logged. |
| `C8dSlowClock`, after an unrelated change of timing | An add that began after another was acknowledged could overtake its decision, and get a lower timestamp from a slow clock. A snapshot between the two showed it alone. Logged prepares allowed the same. | While a snapshot of the key is pinned and not closed, an add waits for those that have voted. Always waiting would slow the ledger. Delaying the reply until the owner knows the timestamp misses clients that learn of the commit through another key. |
