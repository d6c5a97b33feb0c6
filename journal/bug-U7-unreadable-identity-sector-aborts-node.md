# One unreadable sector aborts the whole node at every start

Model-written. Found by a model that tested storage. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/storage/unreadable-identity-sector-aborts-node.py`. No fix has been merged.

**Promises:** O14, O18, F2 (crash). disks.md: "An unreadable sector is damage to the file that holds it."

**Steps:** stop a node with three disks. Make the sector of one disk's `cells/IDENTITY` return EIO (fault plan, `unreadable_inode`). Start the node.

**Expected:** that disk is repaired; the other two serve.
**Got:** the process aborts at each start, so all its disks stay down until an operator intervenes. The only message names no disk:
`db_impl_files.cc:938: DBImpl::SetupDBId: Assertion 's.IsIOError()' failed.`

**Repeated:** 3 of 3 runs (8 of 8 starts). Control (the same fault in `cells/CURRENT`): repaired, exit 0.

**Cause:** `src/disk/rocksdb_env.cc:30` converts a medium error to `IOStatus::Corruption`. Debian's RocksDB has assertions, and requires an IOError when it reads IDENTITY.

**Also:** background verification never reads IDENTITY (`cell_verification.cc:33`; O16 exempts only `MANIFEST` and `CURRENT`), so the sector stays hidden until a restart or reopen.
