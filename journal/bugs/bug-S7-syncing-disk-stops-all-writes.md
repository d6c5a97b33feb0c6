# S7: a returning site fills its disks, and the intact site refuses writes

Model-written. Found by a model that tested the space and overload fixes. Shortened. [Postponing returning copies](../decisions/postponed-copies.md) fixed it, first for volumes with full copies in two disk groups, and then [beside one full copy](../decisions/postponed-copies.md#beside-one-full-copy) (`Q2_ReturningSecondCopiesNeitherStopWritesNorAreDeleted`). This page has the earlier attempts.

**How it showed.** Disks of 200 MiB were 77% full. North returned over a 24 Mb/s link under 0.9 MB/s of overwrites, and reached 95%. All puts were refused for about 16 s.

**Cause.** Syncing members keep their unapplied entries without a limit, and fetch no snapshot over 93%. A copy that waited for space was given up only after 15 s.

**Partial fix.** Over 94%, a waiting copy whose volume has two full copies is reported at once. Puts are then refused for about 5 s.

**Rejected.** Ignoring syncing members in `SpaceGuard` would run the disk out of space, and fail its in-sync copies. Stopping every former full copy on a full disk would delete copies that need only a few entries and have no room for a rebuild.

**Tests.** `NearlyFullDiskReportsARedundantWaitingCopyWithoutDelay`. `syncing_disk_stops_all_writes.py` is a regression test, and passed six of seven runs with the fix. The seventh, on an overloaded machine, raised `COPIES_LACK_ROOM` and refused no put; [its causes](../decisions/postponed-copies.md#a-copy-that-fitted-was-given-up) are fixed.

**Cost.** Over 94%, a stale copy is given up although space might have returned within 15 s.

**Remains.** A disk reports one copy at a time, and stays full until it is below 90%. A complete fix needs a budget for unapplied entries. The finder also saw a full disk evicted and readmitted for over 3 minutes; that variant was not rerun.

**Attempt, not kept.** Disks reported each volume's unapplied log bytes, and from 92% the controller stopped those copies. The reproduction's refusals fell from 33 to none.
But a stopped copy is deleted with its log, so writes that were acknowledged for two sites were left in one until it was fetched again. That buys availability with durability.

**With [reserved space](../decisions/volume-files.md#reserving-space).** The script still shows it: 17 refusals in 60 s, without a failed disk.

**A design that is not built.** Evicting the syncing copy without deleting it keeps the acknowledged writes, but then nothing applies its entries, so the disk stays full.
The copy would have to leave the write set and keep fetching its gap up to its last entry, and rejoin once that has freed its log. No member state does that.
