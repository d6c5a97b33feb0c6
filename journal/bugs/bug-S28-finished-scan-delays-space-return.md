# S28: a finished scan delays the return of space by 60 s

Model-written. Found by a model that tested the core. Fixed for other volumes.

**Symptom.** After a paged batch scan has ended, 100 MB that are deleted in another keyspace return after about 60 s instead of 3 s, in 3 of 3 runs.

**Cause.** `kFinalSnapshotLease` keeps the snapshot so that a lost last page can be requested again. Its read pin blocked all reclamation on the disk.

**Partial fix.** A snapshot pins only the value files of its own generation (S34). `transactions/finished_scan_delays_space_return` now sees the space return after 2 to 3 s.

**Remains.** The scanned volumes' large values, and all records under 8 KiB on their disks, still wait. A shorter lease would abort a long scan whose last reply is lost,
and a RocksDB snapshot cannot be limited to a key range.

**Second fix.** With [files per volume](../decisions/volume-files.md), a snapshot retains only records of the scanned volume. The script for small records passed, and `SnapshotRetainsNoRecordOfAnotherVolume` replaced it.
