# S35: a burst of uploads fails very small disks, which then never reopen

Model-written. Found by a model that tested the core. Fixed.

**Symptom.** Sixteen clients put values of 8 MB into an empty cluster with disks of 400 MiB. After 20 to 27 acknowledged uploads, three or all four disks failed with `ENOSPC`,
and failed again at each reopening, in 3 of 3 runs. Reads and deletions were unavailable until the disks were enlarged. The sampled records were then readable.
It also showed with 1,000 MiB, but not in one run with 2,000 MiB.

**Cause, from reading and file sizes.** `SpaceGuard` refuses puts only after the map reports a full disk. Nothing counts admitted bytes against the free space, and `CommitLimits` does not scale with the capacity (U6).
An admitted value is written to the commit log, that log's header, the volume's log and a value file. The reserve, 1% of the data, is smaller than one value.
A segment is trimmed only after its entries are applied and flushed, so each reopening runs out of space before it frees any.

**Failed attempt.** With a reserve of at least 32 MiB, 8% of the disk, two to four disks still stayed failed, and records could not be read and deleted, in 3 of 3 runs.
From reading, the entries that were already admitted need more space than that.

**Not tried.** A fix needs admission that counts the bytes in flight against each disk's free space. That changes the commit path, and an overestimate would refuse commits on disks with ample space.

**Fix.** Admission now counts the bytes in flight: [reserved space](../decisions/volume-files.md#reserving-space). The script filled the disks to 91% without a failure. It is now `regression/uploads_fail_full_disks`, unchanged, and passed 3 of 3 runs in 36 to 44 s. `regression/mixed_load_fills_disks` and `SpaceReservationTest` use smaller values.
