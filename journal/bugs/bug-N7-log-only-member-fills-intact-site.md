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
- A volume whose log fits nowhere refuses writes until a disk returns or is added.
- Writes of 5% of a disk per second (8 MB/s on disks of 160 MiB) outran these thresholds and filled the disks.
- If a part of that log is lost too, and no snapshot fits beside the stale copy, the volume needs more capacity.
- A second full copy in the same site is preferred to a log in the other one, because it survives the loss of the first. Its writes are acknowledged as `TWO_DISK_GROUPS`.

**Outcomes.** A volume that refused puts still logged the outcomes of its keyspace's other commits, and took its disk to 95%. Above 94%, nodes now refuse each commit that puts or adds and would store its outcome there.
That fails 1/N of the keyspace's commits without an outcome key. One threshold for both was rejected: at 92%, a disk of 8 TB has room for another 160 GB of outcomes.
`LogWithoutRoomRefusesOutcomesBeforeTheyFillItsDisk` replaces the expected failure, which had the same load and reached 95%. Deletions are still logged, down to the disk's [reserved space](../decisions/volume-files.md#reserving-space).
