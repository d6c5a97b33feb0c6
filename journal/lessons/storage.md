# Lessons: storage

Model-written, from the linked entries.

1. **Give files to the unit that is dropped, scanned and repaired.** With one RocksDB per disk, expiring 150 KB of outcomes rewrote up to 1.4 GB, and eight bugs each got a partial fix. A database per volume was expected to
   raise the write amplification. It fell from 5.3 to 3.5, because each tree is smaller too. [Source](../decisions/volume-files.md#column-families-or-databases)
2. **Freeing space must need no space.** Deleting every record of a full disk returned nothing: blob files are freed by compaction and relocation. Dead values now become holes in their files.
   [Source](../decisions/large-values.md#problem)
3. **Make syncs fewer, not cheaper.** Submitting through io_uring saved at most 4% of a transaction's CPU time and no latency. Half of its apparent saving had moved to kernel workers, which no process is charged for.
   [Source](../decisions/log-writes.md)
4. **Keep the indexes of all copies in memory.** A lookup took 3.6 device reads, and 1.58 with more cache alone. Indexes and filters of 1.95 bytes a record instead of 4.7 could be pinned, which gave 1.00.
   A failover then needs no warm-up. [Source](../decisions/lookups.md#indexes)
5. **Remove repeated bytes as compression, not as protocol.** A photo cost 14.2 device bytes per byte. References to values outside the logs would have needed about nine new rules. Complete entries, whose repetitions
   messages and disks omit, needed four and gave 4.43. A miss then costs bytes, never an answer. [Source](../decisions/staged-values.md#options)
6. **A log that volumes share needs an index.** Each volume's catch-up read every segment: 17 bytes per byte missed in one run, and 1.2 with an index in each. The index is derived data, so a reader that finds it wrong scans instead.
   [Source](../decisions/segment-index.md#measurements)
7. **Recovery can take damage for a torn write.** RocksDB opens a shortened `MANIFEST` at an older state, and deletes the newer tables. Record the durable sequence number elsewhere, and check it first.
   For the same reason, never return zeros to a replay for an unreadable sector without counting them. [Source](../decisions/storage-corruption.md)
8. **Test an I/O error without a crash after it.** One failed sync of a `MANIFEST` lost a copy: RocksDB deleted tables whose record had reached the file. The tests had followed each error with a power loss, which removed that record.
   [Source](../decisions/volume-files.md#what-the-tests-found)
9. **Check that ingested tables stay where they land.** They were compacted anyway, at 2.2 written bytes per byte, because each flush's tiny table spanned all keys. One table in the level above brought that to 1.0.
   [Source](../decisions/copy-files.md#what-went-wrong-first)
