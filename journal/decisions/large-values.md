# Where large values lie

## Problem

Three faults had one cause, RocksDB's blob files.

- A version check read the whole value. 10,000 conditions on an 8 MiB record froze three of four nodes.
- Deleting every record of a full disk returned no space, even after a restart. A blob becomes garbage only when a compaction meets its tombstone, a full disk gets no writes that would cause one,
  and a file shared by all volumes is freed only by relocating its other blobs, oldest file first. That needs the free space that is missing.
- RocksDB 7.8 cannot ingest blob files, so a copied photo would have been written into a table and moved out again by a compaction.

## Options

Only the last was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| A second key for each large value's head | Fixes the version check alone. |
| A column family per volume | Dropping one frees it at once, and its tables could be shipped unchanged. But each has its own memtables, creating one rewrites the options of all, a lab disk holds thousands of volumes, and the migration rewrites everything. |
| A file per value | 25 million files a node, and a sync of the directory for each. |
| **Value files per generation, with the head in the reference** | Chosen. |

## Finding dead values

Applying a command never reads, so a write does not know what it replaces.

| Option | Verdict |
|---|---|
| Read the old cell before each write | A RocksDB read for every record on every copy. |
| Scan a volume's tables for references | Up to 7 GB a volume, and every new photo is a possible overwrite. |
| **A value index in its own key range, and a Bloom filter of its keys in memory** | A write that matches the filter deletes the index entry blindly. A scan of the index is about 4 MB for 70,000 photos. |

Dead ranges become holes, so nothing is relocated and no free space is needed. Values are not aligned, which would waste 2 KiB each; a hole instead spares the partial blocks at its ends.
A range is punched only after the deletion is flushed, since a crash would bring the reference back, and after every read and snapshot that began earlier has ended.

Values are synced with each batch. A hook before each flush would need fewer syncs, but would write up to 64 MiB at once beside the log.

## Deleted small records

RocksDB's `CompactOnDeletionCollector` was rejected on paper: once the upper levels are empty, each small flush of deletions would be pushed through the whole last level. A stored count of
deletions per generation starts a compaction at an eighth of its cells instead. `DeleteFilesInRange` would free a removed volume sooner, but can delete the table with the range tombstone and leave covered keys.

The first estimate of a range's cells included its memtable entries. Those were the tombstones themselves, so a volume with every record deleted seemed half alive, and never had room to be compacted.

## One volume that outgrows a disk

Eviction and shedding assume that a full disk holds many small volumes. With one growing tag, each move filled another disk. A fixed size limit would not suit all disks, and a limit only on full disks would let a volume reach 75% of one,
which no other disk could then take. The limit is half of a disk, which is also what replacing a stale copy needs. Its cost: a cluster with one or two volumes a disk cannot fill its disks.

## RocksDB's mutex

A `Get` takes the mutex once after each flush or compaction, and a job at niceness 16 may hold it. Serving only the cell cache from the event loop would have sent every outcome check to a thread.
Instead the loop skips RocksDB while a job is outside its table writing, where it may hold the mutex. A job that starts between the check and the read is not covered. The stall itself was never reproduced.
`BlobCollector`, which copied all file metadata after each compaction, is gone, and so are most of the files.

A thread inherits its creator's niceness. A compaction that scheduled the next job could thus add a thread of niceness 16 to the pool, which then wrote log frames. Such a thread now exits after its task.

## Migration

Converting at open would stop a node for 20 minutes or more, so it runs in the background. RocksDB does not reveal which blob file holds a key, so the files cannot be emptied one at a time, and the disk needs room
for a second copy of its large values. A disk without that room keeps its blob files. The released `twinstore inspect` refuses a format 3 disk with and without its manifest.
