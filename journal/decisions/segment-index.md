# An index in each log segment

Model-written.

## Problem

A catch-up from the log read 21 bytes per byte missed. All volumes of a disk share its log, so each one read every segment to find its entries, and most of it again for their payloads.

## Options

| Option | Verdict |
|---|---|
| Serve all of a peer's volumes in one pass | Not built. A disk's volumes go to different nodes, each of which fetches three at a time, so they cannot move in step. |
| Store an index when a segment is sealed | Built. Not enough alone: at the registry's load an entry has about 800 bytes, so each costs a seek and six times its size. |
| Group every segment by volume when it is sealed | Not built. It reads and writes the whole log again, also at the highest rates. |
| Group a segment at its first read | Kept only for segments without an index. The first pass reads what nobody missed too, and delays the catch-up. |
| **Index every segment, and group those with small entries** | Chosen. |

The last works because entries are small only when the load is low: a volume flushes at a fixed interval. With 28 volumes, a log is grouped only while their entries arrive at under about 4 MB/s.
Grouping is the existing compaction of segments with another trigger, so there is one rewrite, which now runs beside the reads instead of in their queue.

The index is derived data. A reader that finds it missing, damaged or wrong about a record scans the segment, as before. Without that fallback, an index that named the damaged one of two records of an entry would fail the disk
at each read, although recovery finds nothing lost.

A rewrite drops the applied entries of commit logs. They were half of the bytes of a disk that holds one, and nothing needs them. A separate log for commit logs was not built: it would add a second sync, manifest and write counter.
It would not end U6 either, whose bytes are unreleased records.

**Under steady load it drops few of them.** With 128 volumes on 8 disks at 1,900 tx/s, one run wrote 22.5 KB of frames a transaction and rewrote 17.9, where the volumes' entries are about 10.
An entry counts as applied only once its log's state is flushed, and nothing requests that before a rewrite. A flush alone would not help: a file under half a segment is not reused, so zeros would replace the saving.
Reusing the replaced file as well would take the log from 42 to about 32 KB a transaction (estimated), and the verifier would then have to detect a file that is reused while it reads. Not built, because logs are grouped only at low rates.

## Measurements

Four nodes with one disk and 30 volumes each. North was killed, South took the load, and North was started 10 s later. "Read" is `rchar` of both sources until health was ok; "missed" is the mean size of the returning logs. One run each.

| Load | Missed, MiB | Read before | Read after | Ratio | Time to healthy |
|---|---|---|---|---|---|
| Bulk load, then 800 tx/s | 779 | 13,242 | 920 | 17.0 to 1.2 | 27 to 11 s |
| The same, smaller | 280 | 1,431 | 354 | 5.1 to 1.3 | 8 to 7 s |
| 200 tx/s for 100 s | 73 | 1,343 | 206 | 18.6 to 2.8 | 6 to 5 s |

The last log is only a few segments long. The open one has no index and is read as before, which probably explains its ratio. `CatchUpTest` requires under 1.7 for sealed segments of either kind. Hard disks were not measured.

**Cost.** A second checksum of each volume entry and one more sync per segment. A lightly loaded disk reads its log once more and writes the volumes' entries twice.
