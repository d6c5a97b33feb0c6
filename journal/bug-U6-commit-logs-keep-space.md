# U6: commit logs held tens of MiB beyond the log retention

Model-written. `test_disk_space.py` showed it, and had been given larger disks instead.

**Cause.** A segment is trimmed after a checkpoint. Buffered cells trigger one, but a commit log has none, so it waited for a timer of one to several seconds.

**Fix.** A commit log's applied bytes count like a volume's buffered cells.

**Test.** None fails reliably without it. On its former disks of 64 MiB, `LargeTagTest` failed in 1 of 1 runs before, and in 2 of 5 after.

**Open.** The log still exceeds its retention by a fraction of a second of writes, which at the test's rate takes such a disk over 85%. The test keeps its larger disks.

**Cost.** Under load a commit log writes its header more often, adding at most about a quarter of its bytes.
