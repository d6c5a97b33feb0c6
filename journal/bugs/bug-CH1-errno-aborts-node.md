# CH1: one damaged inode aborted the node at every start

Model-written. Found by a model-written tester, with a preloaded library and on an ext4 image. Fixed.

**Shown.** Look-ups of one volume's `IDENTITY` failed with `EUCLEAN` or `EBADMSG`. The node and `inspect` ended with SIGABRT, so the node's intact disks served nothing.

**Cause.** `DiskFileSystem` wrapped RocksDB's POSIX file system, and overrode only some calls. In Debian's source of 7.8.3, `FileExists` asserts that an unexpected errno is `EIO` or `ENOMEM` (`env/fs_posix.cc`).
The calls that were passed on also escaped fault injection, so no test had reached them.

That source shows three more faults of the same cause:

| Call | Behaviour |
|---|---|
| `GetFileSize` | `CheckConsistency` reports any error of it as corruption. A lasting `EACCES`, `ENOMEM` or `EIO` therefore quarantined an intact volume, and gave the disk a new UUID. |
| `FileExists`, `GetChildren` | `EACCES` means "not found". |
| `LockFile` | Opens `LOCK` under a mutex of the whole process, which `UnlockFile` takes too. One hung disk could block the opens, forks and closes of all others. |

**Fix.** `DiskFileSystem` wraps nothing. Each call goes to `Disk`, or is refused as not supported. The lock of a database is an entry in a set in memory; the `flock` of the disk's directory already excludes other processes.
A corruption that quotes an error of the disk is no longer data loss. `BlockingClient::create` returns an error where Asio threw for lack of descriptors.

**Tests.** `tests/system_calls/` replaces 21 functions of the C library. `ErrnoTest` records each pair of function and kind of file in an open, read, append, flush, fork and removal, and fails each pair with each of 11 errnos that is plausible for it.
The disk must then open with its UUID and data. Before the fix, `EUCLEAN` aborted the test, and `ENOMEM` lost the volume. Other tests fail each call of a compaction, and check that no call of the cells bypasses the scheduler, which also covers the lock.

**Cost.** RocksDB's look-ups wait in the disk's queue. The event loop does not wait for them, because `MutexMonitor` keeps it off RocksDB's mutex meanwhile.

**Not changed.** A damaged inode fails its whole disk, not only its volume. The errno does not tell a damaged file from a damaged file system, and `fsck` can often repair either, so nothing is moved or deleted.
