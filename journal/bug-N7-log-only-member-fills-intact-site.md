# One failed disk still makes both sites refuse writes: a log-only member fills an intact disk (D3 is not closed)

Model-written. Found by a model that tested the core.

**Open.** Its expected failure is `tests/known_issues/storage/log_only_member_fills_intact_site.py`. No fix has been tried.

**Severity:** outage.

With one copy per site and disks 72 to 76% full, one North disk fails; within 25 s of counters merely overwriting the same records, an intact South disk is full and 95% of all commits, in every keyspace, are refused.

**Promise:** B11; D3's "without room, redundancy is reduced and reported, and counters go on". Also **B2, G1**: from the first second, two thirds of the commits are acknowledged as `TWO_DISK_GROUPS` although North is up, has two working disks, and takes other volumes' writes.

**Steps.** 3 disks per site of 160 MiB, filled to 76%, `HEALTH_OK`. Fail `north-01-d01`. 230 tx/s overwrite 180 records of 1.5 KB (the live data does not grow).
`--two-copies` is the default setting: North loses power, then one South disk fails. All commits are refused after 10 s.

**Got:** south-02-d01 goes 81, 86, 92, 95%; `resource_exhausted: disk south-02-d01 of volume N is full; delete records`, which cannot help, since the space is log. In a longer run the disk went on to 100% and failed, a second intact disk passed 95%, and 11 of 18 volumes were on their last copy.
**Expected:** overwrites go on.

**Repeats:** 3 of 3 (two with one copy, one with two). **Control** (no disk fails; 45 s of the same load): usage stays at 74%, nothing is refused.

**Cause.** `member_selection.cc:68,257-281,330` makes a disk without room a log-only member for an unlimited time. `disk_log.cc:256` (`select_trimmed_segments`) keeps every segment with one unapplied entry. Segments are shared by all volumes and commit logs of the disk, so one log-only volume pins *all* of the disk's log: it fills at the write rate of the whole disk, not of that volume. When it is full, the volumes that have a full copy there stop too. `docs/disks.md#room-for-a-rebuild` and the journal admit the growth; the README's known issues do not.
- `add_second_domain` (`:275`) tries the survivor's own site first, also for a member that takes only the log, which North could take just as well. That gives the one-site acknowledgements, and puts the growth on the site that holds the last copies.
- Unchecked: the same pinning applies for ten minutes to every replacement of a disk that is expected back (F9).
