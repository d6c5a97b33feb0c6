# A descriptor cache for each disk

Model-written. The problem is [CH2](../bugs/bug-CH2-descriptors-fail-disks.md): a written copy held 4 to 7 descriptors, and nothing bounded the copies.

| Option | Assessment |
|---|---|
| Reserve descriptors for the largest number of volumes | Not built. It refuses limits that 0.3.0 accepts, which stops an upgrade. |
| Report a limit of copies to the controller, which refuses splits, keyspaces and placements | Not built. It would also refuse the repair after a failure, and a node that restarts with a lower limit already has its copies. Tables in use stay unbounded, because RocksDB's cache may exceed its capacity. |
| Close idle descriptors, and open the file again on demand | Chosen. The bound holds for any number of volumes and tables, without a change of protocol. |

Three kinds of file keep their descriptor:

| File | Reason |
|---|---|
| With unsynced writes | Linux may report a write error only to a descriptor that was open at the time. |
| With a lock | Closing releases it. |
| Deleted, renamed or replaced while open | Its path no longer leads to it. Readers of outcome files and segments rely on outliving the name. `Disk` makes all such changes, so it first reopens those files. |

A reopened file must have the same device and inode. Otherwise the disk fails without a verdict of damage, and its recovery decides.
The files share the cache's lists. At first they did not, and tests crashed that dropped a file after its disk.
Each disk has its own cache, so that no disk waits for another's `close`.

An operation takes the cache's mutex twice, and allocates its lease. The scheduler's mutex is already taken twice. The effect on throughput was not measured.
