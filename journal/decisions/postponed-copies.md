# Postponing returning copies

Model-written. The fix of [S7](../bugs/bug-S7-syncing-disk-stops-all-writes.md).

## Problem

All copies of a returning site joined at once, and each kept the new entries until its turn on the link. A disk's backlog thus grew at the write rate of all its volumes, for as long as the whole repair took.
From 93% no snapshot fitted, at 94% copies were deleted, and at 95% the intact site refused puts, which it had served during the outage.

The original script no longer showed it (one run): its records do not change during the outage, so the [catch-up by differences](snapshot-differences.md) is fast. With half of them overwritten, it does.

## Options

| Option | Verdict |
|---|---|
| Stop and delete the syncing copies | Tried earlier. Writes that were acknowledged for two sites are left in one. |
| A copy leaves the write set and keeps fetching | Not built. It needs a member state, and a lineage for a replica that gets no epoch starts. It also finds no room for its snapshot if it leaves only once the disk is full. |
| Admit joins by predicted write rates | Not built. No rate per volume is reported, and a wrong prediction needs the next option anyway. |
| Postpone all but one copy while a snapshot still fits | Chosen. Only the planner changes, and no message does. |

## Why it is safe

To the protocol, a postponed copy is a syncing member that was evicted. Its data stays under C12. It is postponed only beside working full copies in two disk groups, so commits go on under C11, and report their real durability.

## Why it ends

Let s be a volume's share of the disk, and b the entries that one volume receives while it is copied.

1. Copies are postponed from 90% − s. The one that stays ends at no more than 90% + b, and snapshots are fetched up to 93%. So it finishes if b is under 3% of the disk, less the growth during one report.
2. It is fetching: where a disk is short of space, a site without a full copy keeps only one returning member, which crosses the link. Two disks therefore never wait for each other.
3. A finished copy frees its old records and its entries, so the next one starts no higher.
4. All copies rejoin at 85% − s and are postponed again at 90% − s, but each such cycle keeps one copy until it is in sync.

If b is larger, or the disk returns above 93% − s, the earlier rule applies: the waiting copy is deleted after 15 s, which makes room for the others. A link without spare capacity completes no copy under any rule.

## Measurements

Simulator: 24 volumes of 6% of a disk each, disks 74% full, every record overwritten, a link of 400 KB/s. One run each, sampled every 3 s.

| Planner | Values of 2,000 bytes | Values of 3,000 bytes |
|---|---|---|
| Before | Peak 94%, a copy deleted, 46 s | A copy deleted, then puts refused |
| One copy at a time, in order of ids | Peak 93%, one stall of 15 s that ended in a deletion, 70 s | Not run |
| With the largest partial snapshot first, and one returning member per site chosen by it | Peak 88%, no deletion, 59 s | Peak 89%, no deletion, 63 s |

The first version left partial snapshots on the disk while it started others, and dropped a half-finished copy whenever its site's other copy joined.
It and the last row kept the copy that the node's report listed first. The final version keeps the largest partial snapshot, which needs no report.

The lab script (disks of 200 MiB, 77% full, 24 Mb/s) ran once with each of the first two planners, for 120 s. Before: a peak of 93%, one refusal, deleted copies, and still degraded at the end. After: a peak of 90%, no refusal or deletion, and healthy after 114 s.

## A copy that fitted was given up

`syncing_disk_stops_all_writes.py` raised `COPIES_LACK_ROOM` in one of eight runs on a busy machine. Six to eight labs at once on four CPUs, sampled every second, reproduced it twice. Each time a copy inside the site took its disk from 85% to 88%, and stopped for 15 s:
its volume had 6.2%, of which it needed 2.9%. The copy was then deleted with its stale records, and fetched whole. Its source had just finished its own snapshot.

| Wrong rule | Fix | Test |
|---|---|---|
| A snapshot waits 15 s for replaced copies to return their space. But the reclaimer pauses for 50 times its last search, up to 60 s, and only written values ended that pause. In another run, a replaced copy kept 3% for over 10 s. | The values of a dropped generation or volume end the pause too. | `ValuesOfDroppedCopiesCountAsChanged` |
| A snapshot stopped if the source's estimate of its rest did not fit. That estimate includes the values that the stale copy already has. From a source that has not searched its new generation yet, it stays at the whole volume. Only the refused fetch would have corrected it. | After 2 s in which no snapshot of the disk fits by its estimate, one goes on while two chunks fit below 93%. It is given up only 15 s after those no longer fit. | `SnapshotSpaceTest` |

The second rule stopped both copies, and the first delays the search that corrects the estimate. The fixes were run only together. The simulator has neither inherited values nor a reclaimer, which is why `Q2_*` passed.
A copy that really does not fit now takes the disk up to 93% before it is given up. Beside a last full copy the estimate still decides, because the other copies' logs need that space.

Not built: lowering the estimate by the bytes of each chunk. Chunks and tables are compressed differently, so it could fall below the need.

| Runs on four CPUs, at a load average of 90 to 270 | Runs | With `COPIES_LACK_ROOM` | Peak |
|---|---|---|---|
| Before, sampled to the end | 23 | 2, both after the 60 s that the script checks | 90.2% |
| After, sampled to the end | 15, of which 9 ran beside 9 of the former | 0 | 92.3% |
| After, the script itself | 8 | 0 | |

So few runs cannot prove a lower rate; the deterministic tests cover the rules. One former run exceeded the experiment's limit of 400 s without the finding.

## Cost

- The repair above took 28% longer in a run that the old planner survived by deleting a copy. We suspect that the link idles while a disk's one slot holds a copy inside the site.
- New writes of a postponed volume stay in one site for longer, and repair priorities do not order the postponed copies.
- On disks above 85% − s, even a short outage is caught up one copy at a time.

## Beside one full copy

The first version never postponed the returning copy of a volume whose full copies are in one disk group, because commits need it as their second failure domain. But they had another during the outage: an unfinished replacement, or a log-only member.
That member now stays, or joins again, while the copy is postponed. If no disk of the full copy's site has room even for the log, all returning copies join as before. Such volumes get a disk's slot before those with two full copies.

Not built: a log on another disk of the returning site. It would keep the writes in two sites, but takes the space that those disks need for their own snapshots.

| One copy per site, South's replacements unfinished. One run each, unless stated. | Before | After |
|---|---|---|
| Simulator, North 74% full, values of 3,000 bytes | Peak 90% | Peak 88% |
| The same with 6,000 bytes | Puts refused | Peak 91%, no refusal |
| Simulator, 81% full | Puts refused | Peak 92%, no refusal |
| Simulator, 86% full, on disks of 3 MB | Puts refused | Puts refused, later |
| Lab, 86% full, 0.5 MB/s over 12 Mb/s | Peak 91%, healthy after 81 s | Peak 87%, still catching up after 90 s |
| Lab, 91% full | Peak 95%, 19 of 520 commits failed, healthy after 78 s | Peak 91%, no failure; some copies were given up |
| Lab, 86% full, 1 MB/s over 12 Mb/s | 21% and 31% of the commits failed in two runs, which were healthy after 121 and 88 s | None failed in four runs. None was healthy after 154 s, and two had given up a copy. |

The last two rows show the cost. Commits that are no longer refused take the link from the catch-up. South also completed its replacements, which then trimmed the logs of 4 MiB that North would have fetched, so North needed snapshots.
A site that returns a minute later meets the same. In the one run that was traced, 22 of 24 volumes had two full copies after 90 s.

## Remains

- If neither site has room for the entries that arrive during the catch-up, puts are refused. Each of them is the second copy of an acknowledged write.
- A site's trial can end between two copies, since it waits only for syncing members.
- At 1 MB/s and values of 6,000 bytes, the first version still filled a simulated disk. Untrimmed logs alone moved the intact site's disks by 12% there.
- The random seeds give their disks no sizes, so they reach only the rule of one returning member per site. `RebuildSpaceTest.Q2_*` cover the rest, and fail without the fix.

## The thresholds

This describes release 0.3.0. It stood in `docs/disks.md`, which keeps only what an operator acts on.

A former full copy keeps every new entry until it has closed its gap, and may need a snapshot beside its old records. A disk that lacks room for that catches up one copy at a time, and postpones the others.

| With a second copy of the volume, the disk would be | The returning copy |
|---|---|
| At or below 85% | Joins at once. |
| Over 85% | Joins when no other copy is syncing on the disk. Small volumes share that slot, up to 1% of the disk. |
| Over 90% | Leaves the write set again, unless it has the disk's largest unfinished snapshot. |

A postponed copy is stale: it keeps its records, its entries and its partial snapshot, and no other disk replaces it. While a site's copies of a volume are all postponed, its writes are acknowledged as `TWO_DISK_GROUPS`, as during the outage.
Postponed copies resume in order of their partial snapshots' size, whatever their repair priority, and the [estimate](../../docs/rebuild.md) omits them. If a volume had no full copies in two disk groups, its returning copies were never postponed.
