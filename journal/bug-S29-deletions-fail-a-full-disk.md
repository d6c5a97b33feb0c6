# S29: deleting records from a 95% full disk can fail it with `ENOSPC`

Model-written. Found by an intermittent failure of `LargeValueTest.FullDiskFreesDeletedRecords`. Open; no fix has been tried.

**How it shows.** In 1 of 864 runs, 8 in parallel, RocksDB could not write `000015.sst`, and the disk failed. See `bug-S8-overwrites-fill-disks.md` for earlier counts.

**Cause.** Not confirmed. The test leaves about 0.6 MB free and deletes 20,000 records in each of two batches. The code allows these races:

- `has_room_to_compact` compares the free space with an estimate of the output, without a margin for flushes or running compactions.
- `run_without_limit` lifts the limit for automatic compactions too. One that lacks the deletions in its input rewrites all of that input.
- `update_limit` leaves a share of the free space to flushes, whatever the size of the memtables, and `CellDatabase::flush` does not wait for a running compaction.

**Test.** None is deterministic. `FullDiskFreesDeletedRecords` is unchanged.
