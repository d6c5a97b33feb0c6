# Shared snapshots and aggregates

Model-written.

## Problem

Two scans could not share a snapshot, so receipts and ledgers differed by $171 in a trial. A count of a million records took 4.9 s against PostgreSQL's 0.07, because every record travelled to the client.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| New calls, or forms of `Scan` | A snapshot's token is a page token without a range. Leases, failover, admission, token scopes and the read log then apply unchanged, and an earlier node refuses the token. | New calls, which would repeat all of those |
| Where cells are counted | On the disk's thread, through a callback of the store. Only the keys with buffered changes are merged on the event loop. | Decoding pages on the event loop, which counters share |
| An aggregate's progress | The token has the totals and a key for each of 64 volumes, so any node continues, and a resend counts nothing twice. | One common key: volumes would have to read again up to it. State on one node: it is lost in a failover. |
| Yielding to counters | Pages of 250 ms, between which admission control decides, and reads at batch priority or below | One long call |
| The sum's type | A decimal string, from 128 bits | 64 bits: an overflow would fail a mere count, or give a wrong sum |
| The first page | A replicated snapshot | An owner snapshot, as for scans: a long aggregate would discard its first page |

## Each change's own gain

A million records, a 4 ms link, four nodes with one disk each, ten cores, files in memory.

| Step | Opening, ms | All keyspaces, ms |
|---|---|---|
| First version | 79 to 98 | 266 to 375 |
| A snapshot's log entries do not wait to share a sync; the map is confirmed during the read | 18 to 26 | 93 to 107 |

The two were built together. The opening shows the first alone: each of its two rounds had waited 40 ms on disks without a commit log's traffic. Backups and long scans gain that too.
PostgreSQL took about 60 ms in the first series and 40 in the second, so part of the second column's gain is a quieter machine.

A cell costs about 0.3 us, mostly in RocksDB's iterators. A disk runs two background reads at once, and only the asking site's copies are read, so this smallest cluster uses four threads.
With a snapshot of two prefixes it took 155 to 201 ms against 48 to 58, which **misses** the target of three times. [performance.md](../../docs/performance.md#reports) has the lab's default cluster.

## Open

- With 4 million records, the benchmark took 387 to 834 ms in two series. The same records on a lab without PostgreSQL beside it took 150 to 190 ms in one series, also on ten reserved cores. The cause is not known.
  Other work loaded the machine's remaining cores throughout, and Twinstore needs all ten where PostgreSQL needs three.
- The profile is flat. A bypass of `MergingCursor` for a single source would save about a tenth (estimated).
- Reports yield by admission control and thread priority alone, and tripled the counters' p99 in a noisy series. Niceness ranks threads only within one process, so on shared cores one node's reads compete with another's event loop. Pausing the reads was not tried.
