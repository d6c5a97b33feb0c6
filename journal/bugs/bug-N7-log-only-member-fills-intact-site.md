# N7: a log-only member filled an intact disk, and both sites refused writes

Model-written. A model that tested the core found it: `storage/log_only_member_fills_intact_site`.

**Symptom.** With one copy per site and disks 76% full, one North disk failed. After 25 s of overwrites a South disk was full, and 95% of all commits were refused.

**Causes.**
- One unapplied entry kept its whole segment, so the disk filled at the write rate of all its volumes and commit logs. Every rebuild did the same while it lasted.
- The log-only member was placed in the site of the last full copy, and stayed on its disk until that was full.
- The new tests showed a third. The returning disk fetched only from in-sync members, which had trimmed its gap. No snapshot fitted beside its stale copy, so redundancy never returned.

**Fix.**
- A segment that unapplied entries keep beyond the retention is rewritten with only those.
- The log goes to the other site first, and continues on another disk above 90%. Without one, only that volume refuses puts and adds, from 92%.
- Beside a last full copy, a syncing member also fetches entries from stale and log-only copies. It flushes after an eighth of the free space, so that they are trimmed.

**Rejected.** Trimming the log-only member: its entries are the second copy of acknowledged writes.

**Failed attempt.** Without that flush, the catch-up filled and failed the returning disk again and again.

**Tests.** `SegmentCompactionTest.UnappliedEntriesRetainNoOtherVolumesEntries`, `LogOnlyMemberKeepsWritesInTwoSites` and `LogWithoutRoomStopsOnlyItsOwnVolume` fail without the fix.

**Rerun.** The reproduction and its control pass. With `--two-copies` no disk becomes full, but after 15 s the volumes without room refuse writes, in the end 60% of the commits.

**Cost.** Such a segment is read and written once more, and again as its volumes catch up, at doubling intervals. Its file and manifest row remain.

**Remains.**
- A volume whose log fits nowhere refuses writes until a disk returns or is added. Its keyspace's outcomes still add to that log, so the disk can reach 95% later.
- Writes of 5% of a disk per second (8 MB/s on disks of 160 MiB) outran these thresholds and filled the disks.
- If a part of that log is lost too, and no snapshot fits beside the stale copy, the volume needs more capacity.
- A second full copy in the same site is preferred to a log in the other one, because it survives the loss of the first. Its writes are acknowledged as `TWO_DISK_GROUPS`.

**Expected failure.** `RebuildSpaceTest.LogWithoutRoomIsExpectedToFillItsDiskWithOutcomes`. It shows the first of these.

**Considered, not built.** `SpaceGuard` could refuse a commit whose outcome goes to a volume with a full log. That fails 1/N of the keyspace's commits from 92%, although a disk of 8 TB then has room for another 240 GB of outcomes.
It should start at about 94%, which needs another `VolumeSize` in the map.
