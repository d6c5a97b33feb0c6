# CH2: volumes and backups exhausted the limit on open files

Model-written. Found by model-written testers. Fixed.

**Shown.** Under an accepted limit of 1,024 files, a split to 164 volumes or a keyspace of 400 failed every disk of both sites. `backup create` aborted with 190 keyspaces.

**Cause.** Each volume's RocksDB kept its lock, directory, log, MANIFEST and at least ten tables open, outside the budget. A node's backup tasks had no share.
`backup create` made a client with an event loop for each keyspace, under the soft limit. `EMFILE` counted as an I/O error.

**Fix.**

- All files of a disk share one [descriptor cache](../decisions/descriptor-cache.md), so a volume needs no descriptor of its own, and no split, keyspace or copy has to be refused.
- On `EMFILE` or `ENFILE`, an operation closes the disk's idle descriptors and waits for a free one.
- Tasks have an eighth of the limit, which bounds their number and their connections. A node refuses further tasks, and the command runs them elsewhere.
- The outcome partitions of a backup share one client. Every command raises its soft limit.

**Tests.** `tests/regression/create_fails_with_many_keyspaces.py`, `DescriptorLimitTest`, `DescriptorCacheTest`, `DescriptorBudget`, and `ErrnoTest` with `EMFILE` and `ENFILE`.

**Cost.** Disks have three eighths of the limit instead of a half. The lowest accepted limit is unchanged.

**Remains.** A disk that gets no descriptor for 60 s fails, and is opened again later. That takes another program that fills the system's file table, or a limit that is lowered while the node runs.
