# Files per volume, outcomes by age, and reserved space

Model-written. All figures are from a shared machine with a load of 40 to 110, so counts are more reliable than times.

## Problem

All volumes of a disk shared one RocksDB. At 6 GB a disk, expiring 150 KB of outcomes rewrote up to 1.4 GB, and dropping a volume read all of it. A snapshot of one volume kept the overwritten records of all.
A damaged table made the disk copy every other volume. Nothing counted accepted writes against the free space. S7, S8, S28, S34, S35, S38, U6 and U7 had each got a partial fix in the compaction limiter or the reclaimer.

## Column families or databases

`bench/cell_layouts` (commit 27eb630c, since removed) opens 12 disks of 28 volumes. It then writes 4 million cells of 328 bytes twice to one disk with a buffer of 21 MiB, the second time under a snapshot of one volume. One run each, in memory, with syncs counted and skipped.

| | One database | Column families | Databases |
|---|---|---|---|
| Memory after creation, MiB | 2 | 21 | 49 |
| Descriptors without tables | 78 | 78 | 2,022 |
| Threads | 4 | 4 | 4 |
| Reopening: CPU, s; syncs | 0.02; 60 | 0.16; 60 | 0.50; 1,680 |
| Creation: CPU, s; syncs | 0.02; 120 | 1.59; 1,092 | 0.51; 3,360 |
| Flush size, MB | 11 | 1.2 | 1.2 |
| Write amplification | 5.3 | 3.5 | 3.5 |
| Syncs per MB written | 0.5 | 3.4 | 3.4 |
| CPU per cell, us | 10.1 | 8.2 | 8.2 |
| Tables under the snapshot, MB | 643 to 1,255 | 631 to 1,200 | 634 to 751 |
| A damaged `MANIFEST` takes (by reasoning) | The disk | The disk | One volume |
| A volume's files can be sent as they are (by reasoning) | No | By export and import | Yes |

**Databases.** A RocksDB snapshot covers all families, so families would not have ended S28. The wrong guess was that small flushes would raise the write amplification: each tree is smaller too.
The price is six descriptors and about 150 KB a volume, and a slower open. A generation gets its database only with its first flushed record, so commit logs and scratch volumes usually have none.

## Sorted runs instead of memtables

Every copy paid for a skip-list insert per cell, although three of four copies are never read. Batches were already sorted off the event loop. They now stay in memory as sorted runs, eight of equal depth are merged, and a flush writes a table and ingests it.
That also lets one flush split outcomes from records, and it makes the unflushed bytes known.

`twinstore-density-bench --volumes 28 --volume-mb 20 --overwritten-fraction 1.5 --write-buffer-mib-per-volume 3`, both builds side by side:

| | Before | After |
|---|---|---|
| CPU per written cell, us; three runs | 4.3, 3.8, 4.9 | 2.7, 2.8, 2.9 |
| Device bytes per written byte | 2.3, 1.9, 2.5 | 1.6, 1.5, 1.6 |
| Stored bytes per live byte | 1.69, 1.70, 1.56 | 1.12, 1.06, 1.07 |
| Bytes read to drop a volume, in % of it | 2,088 | 0.8 |
| Restart: seconds; reads until serving | 0.023; 158 | 0.058; 1,058 |

| Not built | Reason |
|---|---|
| `VectorRep` memtables for copies that are not read | The sort uses RocksDB's comparator, and the first read after a failover would need a flush. |
| A memtable of our own | Its iterators must live in an `Arena`, which the public headers lack. |
| Headers as rows | A commit log's header has up to 48 MiB, and level 0 kept several (U6). It is now one replaced file. |

A snapshot retains its runs after their flush. Once all runs exceed two buffers, a new snapshot flushes first.

## Compactions

RocksDB's picker knows neither the disk's other databases nor its free space, and the old limiter refused a compaction by the size of its input (S38). One picker per disk now calls `CompactFiles`, and the output takes its space append by append.
A refused append returns `ShutdownInProgress`, the one error after which RocksDB deletes the output and stays usable; a test confirms that. An estimate can therefore be wrong without failing the disk.
Outputs are cut at the table boundaries of the next level, because a table of deletions is tiny, spans everything, and cannot be split by size. `CompactFiles` has no trivial move, so an ascending load is rewritten once per level.

## Outcomes

| Option | Verdict |
|---|---|
| A column family with FIFO deletion | A false positive of the filter in memory would search every file's filter on the disk. |
| A time prefix in the records' database | The files would count in the level sizes, and `DeleteFilesInRange` ignores snapshots. |
| One file per hour | The store has no clock that survives jumps, and a flush covers minutes. |
| **One table per flush, outside RocksDB** | Chosen. Merging the cheapest 48 of 96 files bounds their number at any rate, and rewrites an outcome once while the retention spans under 2,300 flushes. |

The benchmark's phase `outcomes` shows 0.004 MB written per volume-hour by expiry, with a volume of 200 MB. It excludes the merges, and the old code wrote nothing at that size either.

A scan over outcomes opens every file for each page. The lookup of one id does not, because the filters also hold the id. A rebuilt copy gets its outcomes in key order, so their files expire only with the newest, and it holds up to twice the usual bytes for one retention.

The default retention is 120 hours: Thursday evening to Tuesday morning is 112. The map now stores the expiry timestamp. Derived from the samples, it would have fallen when the retention was raised, and an undo would have trusted a fence that was already dropped.

## Reserving space

| Option | Verdict |
|---|---|
| Each owner reserves at the lock | The members' and the commit log's disks are on other nodes, and staged values are written before the lock. |
| A round trip to each disk | It would be on the path of every commit. |
| **Each node may use 1/N of a disk's announced room** | Chosen. It needs no message of its own, and does nothing while every disk has 256 MiB per node. |

The cost is that a nearly full disk refuses a value of more than 1/N of its room: 16 MB on 48 nodes need 0.8 GB beyond the floor.
A commit that goes to a partner (at most 64 KiB) is charged to its own node's commit log, not to the partner's.
A reservation ends 0.3 s after its commit. If a volume logs the commit later than that, only the floors cover it. Scratch cells of scans and replayed entries are not admitted, and rely on the floors too.

## Migration

| Option | Verdict |
|---|---|
| Convert at the open | Hours without service. |
| Keep the old store and write to both | About 1,500 lines would have stayed. |
| Clone the old database per volume with hard links | The current code would keep range tombstones, blobs and the long keys for good. |
| **The old database as a read-only base** | Chosen. The current code knows one interface of four methods. |

Format 2 needed room for a second copy of all large values, because volumes share its blob files. Each blob file is in key order, so the migration now punches a hole behind itself.

## Shared value files

- A verification pass resumed after a file's number, which both links of a shared file have, so it could skip the second link's values. One step now verifies all links.
- A catch-up counts inherited values in both generations. That was left: the planner takes a volume's size from in-sync members, and uses the excess as the snapshot's progress.
- A reader suspected batches that drop a generation and carry large cells. `LinkedValuesModelTest` now builds them, and 48 seeds found no fault.

## What the tests found

- A compaction of RocksDB 7.8 ignores a snapshot at sequence number 0, which is what the first ingestion leaves. A scan then lost records. The first ingestion now runs under a snapshot, and so takes number 1.
- One inverted bit in a compressed table's footer turns its version from 5 to 1, and decompression then fails an assertion. S39's test had used an uncompressed table, so its fix was incomplete. The version is now checked, which also ends the footer case of S36.
- A write to another generation could overtake the first flush of the previous one before that had reached the catalog. The crash model found it.
- One failed sync of a `MANIFEST` lost the copy. RocksDB 7.8 deleted the tables of the failed ingestion or `CompactFiles`, although their record had reached the file. It may now delete nothing in that directory until the next open.
  The earlier tests missed it because they followed each error with a power loss, which removed the record.
- A flush after a failed one wrote a later `state.next` with the same ingestion count. If it failed too, the disk reopened with an applied index ahead of its cells, and reported no damage. A generation now refuses every change after a failed one.

## The thresholds of disk space

This describes release 0.3.0. It stood in `docs/disks.md`, which keeps only what an operator acts on.

| Used | Effect |
|---|---|
| Over 85% | The disk moves its copies away one at a time, to disks that stay below 75%. |
| Over 90% | The disk gives up unfinished new copies. While a disk of its site is lost and the other site has room, it also drops copies of which its site has a second. |
| Over 93% | No snapshot is fetched that would end above this. |
| Over 95%, until below 90% | If another disk of the site is below 75%, the disk is evicted and its volumes are rebuilt. Otherwise a commit that puts or adds to one of its volumes fails with `resource_exhausted` and names the disk. Reads and deletions continue. |

A write that finds no space, as when another program has taken it, fails the disk, and loses nothing that was acknowledged. Opening a disk and removing a volume
both write files, so each disk keeps a file `reserve` of 1% of its data, between 512 KiB and 1 GiB. A disk that is opened
with less free space than that gives up the reserve, and keeps about half for the next time. It regrows when there is space. If
another program takes the released space too, the file system must be freed or enlarged.

The thresholds above come from reports, which a burst can outrun. Each disk therefore also keeps a ledger of its files and of the writes that it has accepted, and each use of space must leave a share free.

| Use | Leaves free | Without room |
|---|---|---|
| Puts, adds, copies of volumes, the [migration](../../docs/formats.md) | 2%, at most 2 GiB | They are refused or wait. The log gives up its oldest entries. |
| Deletions, outcomes, commit logs | 0.8%, at most 0.8 GiB | Commits are refused. The disk releases its `reserve`. |
| Compactions | 0.3%, at most 0.3 GiB | The compaction is abandoned, and smaller ones follow. |

A disk with less than 256 MiB of room per node announces its room in heartbeats. Each of N nodes then admits commits for at most 1/N of it, until 0.3 s after they end.
A commit counts twice on its volumes' disks and three times on its commit log's, and a [large value](../../docs/architecture.md) once on its volume's.
If other writes have reserved the room, a commit gets a busy reply. If it has not fitted for 2 to 4 s even without them, the error says that the disk is full. A value larger than a node's share never fits.
With less than 12% free, flushes and compactions have the CPU priority of writers.

A disk takes a new copy only if it stays at or below 85% with that copy and all those that it is still fetching. Volumes without a copy in the site get its free space
first. Volumes whose copies do not fit stay below their target and keep taking writes, and status shows [`COPIES_LACK_ROOM`](../../docs/runbooks.md).

| Situation | Result |
|---|---|
| A volume's only full copy has no second disk group with room | A disk of another group, if possible in the other site, takes only its log. That log is the second copy of the volume's writes, so it is kept until the volume has a second full copy. A returning disk catches up from it. |
| The disk with that log is over 90% full | The log continues on a disk at or below 88%. |
| There is none, and the disk is over 92% full | Status shows [`VOLUME_LOGS_FULL`](../../docs/runbooks.md). A commit that puts or adds to that volume fails with `resource_exhausted`. Other volumes continue. The log still grows by deletions, and by the outcomes that the volume stores for its keyspace. |
| Only the site of the last full copy has room for a second | It gets one, and the volume's writes are acknowledged as `TWO_DISK_GROUPS`. |
| A snapshot has not fitted for 15 s, or its disk is over 94% full and its volume has two full copies | The copy goes to another disk. Its partial and stale data are deleted once two disk groups have in-sync copies. |

Each disk looks for garbage every 2 seconds, or as rarely as once a minute if the search is slow, and frees it once it is 0.2% of the disk's data. No further write or restart is needed.

| Garbage | How it is freed | Free space needed |
|---|---|---|
| A deleted or overwritten value of 8 KiB or more | A hole is punched into its file, or the file is deleted. | None |
| Deleted smaller records | Tables are compacted once an eighth of their records is deleted; with less than 12% free, a 64th. | Two tables: 0.4% of the capacity, at most 64 MiB |
| A volume that moved away, or a replaced copy | Its files are deleted. | None |
| Expired transaction outcomes | Their files are deleted. | None |

An open scan or backup keeps the records of only the volumes that it reads.
The log keeps deleted values within its retention; of those of 32 KiB or more, at most half of the free space. A file system that cannot punch holes frees
only files whose values are all dead; ext4 and XFS can.

## The rules in release 0.3.0

[docs/formats.md](../../docs/formats.md) summarizes these rules. The constants and exceptions are kept here.

### The log

A segment is filled with zeros before use, or reuses a trimmed segment's file (`*.free`) under a new salt. It is written with `O_DIRECT | O_DSYNC`. Sizes double from 256 KiB up to an
eighth of the log retention, at most 32 MiB. A segment grows beyond its size if its successor is not ready.

A frame is one group commit. It is recovered whole or not at all. A commit log's entries go into the next frame. Those of other volumes wait up to 40 ms to share one, and
a frame takes about 512 KiB of them at most.

If the extents average less than 8 KiB, as on a lightly loaded disk, the segment is rewritten 5 s after it is sealed: its records are grouped by volume, and the applied entries of commit logs are dropped.
A segment whose index is missing or damaged, such as one of an earlier release, is scanned, and rewritten likewise after its first read.

A segment beyond the retention is trimmed once all its entries are applied and flushed to the cells. Each new segment flushes a share of the volumes, so trimming seldom waits. If some stay unapplied for 0.5 s, as in a rebuild, the manifest drops
the other runs, and the file is then replaced atomically by one without their entries.

The log keeps as many bytes of values as its retention, and at most half of the disk's free space. All volumes start new files after an eighth of that. To release an older file, the manifest drops the volume's entries
through the last one that refers to it, once the cells have flushed them. The envelope `TWINVALS` in `log-values/last-indexes` has that index (8) after each finished file's number (8). Without it, the volume's last index counts.

### The cells

The cells have no write-ahead log: after a crash, replicas apply the log again from the applied index. Writes wait in memory as sorted runs. When a disk's write buffer is nearly full, its largest
generation is flushed. The buffer is at most 128 MiB, and 1/128 of the capacity. A copy that serves reads also keeps single cells of up to 8 KiB in the node's block cache, as they are read or written.

A flush of 512 KiB or more whose records follow all stored ones gives them a table of their own, which goes to the last level.
A flush is atomic. It syncs a table with the next ingestion count, an outcome file and `state.next`, ingests the table into RocksDB, and renames `state.next` to `state`. Opening takes the state whose count
matches the tables. After a failed flush, the generation accepts no other until the disk is reopened. Table indexes and filters are partitioned, and each table has a whole-file checksum in RocksDB's `MANIFEST`.

A disk runs one compaction at a time, the most urgent of all its generations. Four flushes are merged into the first level, each level is a tenth of the next, and a table has 1/512 of the capacity, at most 32 MiB.
A compaction works a quarter of the time, and without pauses once it is twice overdue or space is low. A key range in which a scan skips 4,000 deletions is compacted too.
A node logs `write stall` while a generation has 20 tables in level 0.

Each flush writes its outcomes to a file `outcomes-NUMBER.sst`, a RocksDB table that belongs to no database. A later file overrides an earlier one. The oldest file is deleted once all its
timestamps are below the expiry timestamp in the cluster map, which hourly samples keep [`storage.outcome_retention_h`](../../docs/settings.md) behind. Beyond 96 files, the 48 consecutive ones with the fewest bytes are merged.

Every copy keeps a Bloom filter of each file's checksums in memory, and a copy that serves reads has one more for all files. Together they take 2 to 10 bytes per outcome.

A copy of a volume travels as chunks. The target writes them into tables, outcome files and value files, past the write buffer and the page cache, and adds those to the generation
every 4 to 64 MiB. It links the value files of its old copy, and frees nothing in them until that is dropped. Chunks are not stored.

### Migration

The disk serves at once. New writes go to the generation's own directory, and a read that finds nothing there continues in the old database. Meanwhile the old cells are moved in key order, 4 MiB at a time and at most half of the time.
Each step is one flush, so a crash repeats only that step. Value files stay where they are. Behind the migration, old tables are deleted and holes are punched into blob files, so it needs room for only a few tables.
It waits, with a warning in the node's log, while the disk is over 98% full. Until a volume is migrated, its uncached reads always take a disk thread, its deleted small records free no space, and its size omits the blobs of format 2.
