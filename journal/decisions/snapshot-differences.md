# Pipelined chunks, and sending only the differences

Model-written. The figures are from a shared machine with a load of 25 to 120, so counts are more reliable than times.

## Problem

One volume of 6 GB moved at 51 MB/s, because each chunk was read, sent and stored before the next was asked for. And a disk that returned after the log was trimmed fetched every byte again.

## Files or chunks

Each generation now has its own files, so the plan was to send those. `twinstore-transfer-bench --megabytes 600 --volumes 2 --chunk-kib 2048` shows what that would cost on the link:

| Bytes per byte of cells | Chunks | The source's files |
|---|---|---|
| JSON-like records | 0.20 | 0.57 |
| Random records of 300 bytes | 0.94 | 1.02 |
| Photos | 1.00 | 1.01 |

| Option | Verdict |
|---|---|
| Send the files | Not built. It would save most of the 9 to 14 CPU seconds per GB of records, and read photos sequentially. But records cost up to 2.85 times the link's bytes. A salvage cannot read half of an LSM tree, a new source means a new start, and the differences and the migration need chunks anyway. |
| Send the last level's tables inside chunks, and the upper levels as cells | Not built. No public iterator of RocksDB 7.8 returns deletions, so the source would read everything twice. |
| **Chunks for both, pipelined** | Chosen. The protocol's states, the salvage and the simulator stay the same. |

So the CPU time per byte of records is unchanged, and a hard disk still seeks for each photo.

## Pipelining

The source exports the next chunk while one travels, from a snapshot whose cursor stays open. That is only a cache, so a target may still continue at any source.
The target asks for the next chunk when it hands one to its store. Each chunk keeps its own permit until it is stored, so the scheduler, its order and its bound on memory did not change.

Three volumes of 1 GB, each to its own empty disk in memory, over 10 Gb/s with a 4 ms round trip. Seconds from the wipe to full redundancy, in alternating runs, without the [bursts](repair-latency.md):

| | Before | After |
|---|---|---|
| JSON records | 16.1; 15.5; 24.1 | 7.4; 9.3; 13.1 |
| Photos, at a load of 85 to 120 | 10.4; 9.7; 9.0 | 8.9; 8.2; 8.7 |

The read-ahead and the overlapped storing were not timed apart. `ReadingSendingAndStoringOverlap` fails without either.

## Differences

| Option, for 1% of scattered records of 330 bytes | Share of the bytes (calculated) | Verdict |
|---|---|---|
| A digest per range, and whole ranges that differ | 4.6% at the best size, 4 records | Needs the target's boundaries at the source |
| Digests in two rounds | 1.5% | Twice the round trips, and unpaced data toward the source |
| Only the records with a newer version | 1% | Misses deletions, and trusts the old copy |
| **Newer records, 2 bytes for each other one, and one digest per chunk** | 1.6% | Chosen. One round, and a request does not depend on the target's data, so the read-ahead works. |

The version is only a guess. If the digest does not match, the target fetches that chunk whole. A changed or deleted record causes that by chance once in 65,536 times.

| Bytes sent with 1% changed, against a full copy | |
|---|---|
| Random records; JSON-like records; photos. Half of the changes overwrite, a quarter delete, a quarter insert. | 1.41%; 2.65%; 0.68% |
| `drill trimmed-log --data-mb 600 --rate 150 --copies-per-site 1`, 0.74% changed; one run each | 0.82%, against 99.8% before |
| The same with 500 MB, two copies per site, and 1.05% changed | 1.19% |

The result is a new generation, like any snapshot. Patching the old one in place would write less, but a salvage could then no longer tell the old copy from the newer cells.
Small records are therefore rewritten. Large values are not: the new generation links the old one's value files. That took the catch-up of photos from 1.01 to 0.01 written bytes per byte, and from 1.7 to 0.09 CPU seconds per GB.

Links made two losses possible, and each has a test that fails without its rule. The reclaimer must not scan a generation that has only some of its references yet.
And the garbage of a discarded attempt has the same file names as the next one, so a generation that was ever scanned copies its values instead.

## Trimming below a diverged base

The log trims by index alone. A copy whose base had left the lineage acknowledged entries at lower indexes, and its disk trimmed them as applied. `C14EntriesBelowADivergedBaseAreNotTrimmed` reproduced that on a real store.
It needs an earlier loss of history, and a log beyond its retention during the rebuild. Such a copy now lowers its trim index to 0, durably, before it stores an entry.
An epoch in the generation's state was rejected: the old formats have none, and the store trims before any replica is loaded.

## An empty previous generation stopped the reclaimer

The reclaimer skips a generation while its predecessor exists, because it may still inherit that one's values. A migrated disk can keep an empty predecessor, so its large values were then never freed.
`MigrationTest.FinishesOnAFullDisk*` for format 2 failed once in CI, and did not finish in 35 s in 39 of 48 concurrent runs. The reclaimer now skips only if the predecessor has value files, and all 48 finish.
