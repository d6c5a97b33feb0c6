# Filling small disks with small records fails them again and again

Model-written. Found by a model that tested storage. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/storage/compaction-fails-full-disks-forever.py`. Commit e2a1f83 in the history has a fix that is not applied: it is not linted, and the reproductions passed only on an earlier state of it.

**Promises:** O19, O20, F2. Plain use; no fault.

**Steps:** store 2 KB records on disks of 300 MiB, with the lab's default write buffers, until a commit is refused.

**Expected:** puts are refused at 95%; reads and deletions continue.
**Got:** at 140 to 170 MiB stored, disks fail with ENOSPC on a `.sst`, and fail again after every reopen. Of the later read-and-delete pairs, 59 of 60 and 9 of 9 are `unavailable`.

**Repeated:** 2 of 2, and 1 of 1 with 1,000 MiB disks (621 MiB stored). Control (30 KB values): exit 0.

**Cause:** automatic compactions never check free space; only the reclaimer calls `has_room_to_compact` (`cell_database.cc:478`). Their output, up to 800 MiB (`rocksdb_options.cc:203-206`), is counted neither in the 95% threshold nor in the reserve (`space_reserve.cc:49`). RocksDB restarts the compaction at each open, and all copies fill alike.

By reading, it needs 5% of the disk to be smaller than one compaction: disks under about 16 GB.
