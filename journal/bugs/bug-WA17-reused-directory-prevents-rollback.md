# WA17: `disk add` in a removed disk's directory prevented a rollback

Model-written. Found by a model-written tester of the fix for [WA9](bug-WA9-additions-trust-the-topology-file.md). It was never released.

**Symptom.** After `disk remove`, and `disk add` with the same directory, release 0.3.0 refused the node's topology file: `first_disk_number: unknown field`.

**Cause.** Status omits removed disks, so `extend_topology()` took the disk's table for a lost addition and made it a comment. The map refused the name that this freed, and the command skipped it with `first_disk_number`.

**Fix.** The command skips only names that the file lacks. A refused name that the file has shows that a removed disk's table was dropped, so the command fails without a change, as in 0.3.0, and asks for another directory.

**Remains.** After a cancelled or lost `disk add`, the next one for that node can still write `first_disk_number`, and 0.3.0 cannot read that file. Its own `disk add` fails in those states.
The format of 0.3.0 cannot skip a name, and a refusal would bring back WA9, because no feature level follows the first.

**Test.** `AdditionTest.DirectoryOfARemovedDiskIsRefused`.
