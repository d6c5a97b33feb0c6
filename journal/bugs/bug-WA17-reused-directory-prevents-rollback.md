# WA17: `disk add` in a removed disk's directory prevented a rollback

Model-written. Found by a model-written tester of the fix for [WA9](bug-WA9-additions-trust-the-topology-file.md). It was never released.

**Symptom.** After `disk remove`, and `disk add` with the same directory, release 0.3.0 refused the node's topology file: `first_disk_number: unknown field`.

**Cause.** Status omits removed disks, so `extend_topology()` took the disk's table for a lost addition and made it a comment. The map refused the name that this freed, and the command skipped it with `first_disk_number`.

**Fix.** The command skips only names that the file lacks. A refused name that the file has shows that a removed disk's table was dropped, so the command fails without a change, as in 0.3.0, and asks for another directory.

**After a cancelled or lost `disk add`,** the next one still had to skip a name, and wrote that field. The field is gone. The command now inserts an ordinary `[[additions]]` table with one disk for each skipped name, whose ids no map reaches.
Both releases treat such a disk like a removed one: they open only disks that the map assigns to the node. A refusal instead would have brought back WA9.

**Cost.** The topology file lists disks such as `unused-d03`, under a comment that says so.

**Tests.** `AdditionTest`. A node of 0.3.0 was started once on a file with such a table, and served.
