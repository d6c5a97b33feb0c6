# One device read per lookup, and hard disks

Model-written. Every earlier figure came from disks that held under 1 GB. The target is 100 TB on 48 nodes, with 10 billion small records: 270 GB of them on each node.
`bench/density` was built first. It counts system calls and bytes, which extrapolate and do not depend on the machine's load. CPU times are from a machine with a load average of 50 to 100,
so only alternating runs compare.

## Before

Commit 60d43196, with the former default's ratio of cache to small records (256 MiB to 270 GB), and 27 hours of outcomes. [sizing.md](../../docs/sizing.md#measurements) has the same rows now.

| Volume | 0.7 GB | 2.2 GB | 7.4 GB |
|---|---|---|---|
| Reads per present key; in the first 1,000 lookups | 3.6; 3.6 | 3.3; 3.5 | 3.4; 4.2 |
| Reads per absent key | 1.2 | 1.2 | 1.3 |
| Bytes written per overwritten byte | 6.4 | 7.0 | 7.8 |
| Reads per MB of a scrub of records; of photos | 68; 30 | 48; 30 | 50; 30 |
| A search behind 200,000 deletions, and a later one, ms | 63; 59 | 82; 69 | 69; 67 |
| MB per hour to expire office ids; ascending ids | 19; 518 | 146; 259 | 15; 863 |
| Share of a volume read to drop it | 101% | 111% | 111% |

The last two rows were ended by separate files for each volume (25c10a95).

The benchmark waits until the disk is idle by watching its own I/O. On overloaded CPUs a starved compaction looks idle, and its bytes land in the next phase:
one run showed 3.0 bytes per photo byte instead of 1.0, and another 1.2 GB of reads after a restart instead of 6 MB.

## Indexes

| Change, at 0.7 GB | Reads per present key | In the first 1,000 | Per absent key |
|---|---|---|---|
| None | 3.6 | 3.6 | 1.2 |
| Memory alone: 16 MiB per GB instead of 1 | 1.58 | 2.17 | 0.04 |
| And smaller indexes, pinned | 1.00 | 1.01 | 0.005 |
| And loading in the background | 0.99 | 1.00 | 0.005 |

The last step matters with many tables: at 7.4 GB, lookups would otherwise make the 871 reads that open them.

A restart interval of 16 lets index entries share their prefixes. With 8 KiB blocks and 12 filter bits, indexes and filters fell from 4.7 to 1.95 bytes per record, so those of **all** copies fit.
That decided the design: a failover then needs no warm-up, which on a hard disk would take minutes.

| Option | Result |
|---|---|
| Blocks of 4; 8; 16 KiB | 19; 21; 27 us per lookup, and equal reads. 8 KiB halves the index of 4. |
| High priority in the one LRU | Not built. RocksDB promotes any entry that is hit twice to the same pool, and a copy that serves no reads never touches its indexes. |
| A separate cache for indexes | Not built. RocksDB 7.8 does not erase a deleted table's blocks, so that garbage would push out the cold live ones. |
| Indexes owned by the table readers | Not built: unbounded when they do not fit. |
| **Pin while under half of the cache, else load on demand** | A table factory that chooses between two of RocksDB's. A closed table unpins its own. |

The half is a compromise. When indexes do not fit, copies that serve no reads may hold the pinned share, and the other half is then all that the owners have.

## Write CPU

The aim was to cut 125 us of a transaction. Memtable and level options were planned, and became moot when sorted runs replaced the memtables. The table shows both changes together, three alternating runs each.

| Case: us per written cell | 60d43196 | 8c55e721 | Bytes written per byte |
|---|---|---|---|
| 28 volumes of 2 MB, which fit the write buffer | 3.1; 3.1; 3.4 | 1.1; 1.1; 1.1 | 0.9, then 0.2 |
| 28 volumes of 7.7 MB, and 1.1 MiB of buffer each | 6.3; 6.6; 7.0 | 3.1; 3.2; 3.3 | 2.8, then 1.4 |
| One volume of 700 MB, all overwritten (one run) | 14.1 | 8.4 | 6.5, then 4.9 |

The gain belongs to the sorted runs. The table options alone gave none that exceeded the noise.

| Not kept | Result |
|---|---|
| Merging 6 or 10 flushes instead of 4 | 5.7 and 6.0 bytes per byte at 700 MB against 5.4: a saturated disk merges more than 4 anyway. Small volumes wrote up to 15% less, but took twice the space with 10. Every search would seek in more tables. |
| No LZ4 | Not built. It is a fifth of the CPU at 700 MB, but only because the benchmark's values are random. Compressing only the last level would shrink the upper levels in rows, which raises the rewrites of compressible data. |
| Universal compaction | Not built: twice the space. |

What remains at density is about 1.5 us for each rewrite of a cell, spread over RocksDB's iterators and builder, which Debian builds with assertions.

## Pacing

A prototype had limited table writes to 64 MiB/s, which a faster writer outruns. Now a compaction pauses for up to three times as long as it worked, and not at all once its step is twice overdue or the debt is 0.4.
`nice` does not replace that: nodes on one machine are separate sessions, so Linux schedules them as equal groups.

Eight nodes on 8 cores, with 1.5 million keys; the pauses were switched inside one cluster, in alternating steps of 10 or 11 s.

| p99, ms | Paced | Unpaced |
|---|---|---|
| 16 large volumes on tmpfs, 10,000 tx/s | 114; 133; 89; 55; 56 | 201; 89; 143; 116; 82 |
| The default volumes on a disk that others shared, 9,000 tx/s | 164; 131; 52; 48 | 164; 61; 36; 50 |

The evidence is weak: a gain in four of five pairs with long compactions, and none with short ones on a noisy disk. CPU per transaction was equal. Flushes are a few MB, and are not paced.

## Deleted records

A scan that skips 4,000 more deletions than it returns rows records its range. The compactor flushes if needed, and moves that range's deletions down level by level.
At 7.4 GB the first search took 55 ms and later ones 0.27 ms, for 14 MB of writes. With the queue among the other records of a 2.2 GB volume, they took 159 and 0.23 ms, for 481 MB. On a cluster, the reproduction's first searches took 29 ms and later ones 1.0 ms, against 1.3 for a live prefix.

- Triggering by writes would spare the first search. But a busy queue would then rewrite a table of each level every few seconds, even if nobody searched it.
- Remembering empty ranges would work under snapshots too, but must see every write between a scan's snapshot and its end. A mistake there hides records.
- Purges take at most a twentieth of the compactor's time, and wait for older snapshots.

## Scrubs

Each page opened a cursor, which sought in every level and began its readahead again. A snapshot now parks the cursor between pages, and closes it every 2 s so that it retains no replaced table for long.
That gave 8.7 reads per MB instead of 50. Photos mattered far more: in key order each was a random read, 11 a second on every disk of the target. The digest now covers a large value's checksum, which the
verifier compares with the bytes in the order of the files. A scrub of photos takes 0.02 reads per MB.

## Hard disks

`hard_disks.py`, counting the transactions of 20 s steps. The former code had its default's ratio as nearly as a cache of 1 MiB allows.

| Load | 60d43196: succeeded; busy; timed out | 8c55e721 | With commit log disks |
|---|---|---|---|
| 100%, after the bulk load | 469; 204; 0 | 702; 0; 0 | 707; 0; 0 |
| 170% | 245; 440; 510 | 1,179; 0; 0 | 1,201; 0; 0 |
| 300% | 220; 1,126; 760 | 1,189; 955; 0 | 1,057; 988; 0 |

The cluster-wide limit on counters could not prevent the timeouts: its minimum is seconds of work for one hard disk. The owner now estimates the wait from the disk's last 32 completions, without the two
longest, so that a pause does not look like a slow disk. A limit on the age of the oldest read was rejected, because it admits any burst. The first version counted only gets; conditions can overload a disk too.
It also counted every waiting read of the disk, so one commit with thousands of cold conditions would have refused the reads of other volumes.

A commit log disk is declared rather than measured: a small SSD must also be kept free of volumes, and the slow-disk detector must not compare hard disks with it. Without that split it evicts them.
It halves the median, but adds no capacity, which was a wrong guess: the hard disk still syncs its volumes' logs 25 times a second. A longer interval on slow devices might free a tenth of the disk; it
was not tried, because the slow-disk detector counts those syncs.
