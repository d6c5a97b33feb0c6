# S37: a write stop failed a healthy disk

Model-written. Found by a model that tested the fixes of S29 to S31. Fixed.

**Shown.** Plain puts failed disks of 1 GB that were 10% full, in 3 of 4 runs with small write buffers: "Writes have been stopped, thus unable to perform manual flush".

**Cause.** A write can request a flush without waiting. RocksDB answers `TryAgain` if another flush has just stopped writes, and that counted as a disk error.

**Fix.** The write succeeds, and the next one requests the flush again. The only other flush waits, and RocksDB does not refuse it.

**Test.** `FullDiskDatabaseTest.WriteStopDoesNotFailAWrite` failed in 16 of 16 runs without the fix, and in 0 of 120 with it. The finder's script passed twice.

**Cost.** None.
