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
With a snapshot of two prefixes it took 155 to 201 ms against 48 to 58, which **misses** the target of three times. [performance-before-0.3.md](../measurements/performance-before-0.3.md#reports) has the lab's default cluster.

## Yielding to counters

Admission control alone left the counters' p99 at eight times its idle value, because one node's scans compete with another's event loop. Aggregates and digests now run on the repairs' threads, and [pause as those do](repair-latency.md#inside-a-site).

```sh
taskset -c 0-7 bench/report_interference.py --data-directory /dev/shm --lab-arguments '' --rows 1000000 --duration-s 8
```

Four clients count without a pause beside 1,000 tx/s. Four runs each, two of each variant at once on separate CPUs of an idle machine, without LTO. No transaction failed.

| | Counters alone: p99, ms | Beside: p50; p99, ms | Aggregates finished | One aggregate alone, ms |
|---|---|---|---|---|
| Before | 6.5 to 6.9 | 8.5 to 9.8; 45 to 69 | 77 to 91 | 70 |
| After | 6.1 to 7.6 | 5.6 to 6.4; **21 to 26** | 67 to 90 | **90 to 100** |

The price is a slower aggregate on an idle cluster, whose scans also pause for each other.

## Open

- With 4 million records, the benchmark took 387 to 834 ms in two series. The same records on a lab without PostgreSQL beside it took 150 to 190 ms in one series, also on ten reserved cores. The cause is not known.
  Other work loaded the machine's remaining cores throughout, and Twinstore needs all ten where PostgreSQL needs three.
- The profile is flat. A bypass of `MergingCursor` for a single source would save about a tenth (estimated).
