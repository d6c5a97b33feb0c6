# Change feed and continuous backup

## Problem

Mirroring copies a bad batch job to both sites, and the only undo was a full restore, which reverts every good write since. A full backup restarted from zero after a pause of 60 s.

## Where the changes come from

| Option | Verdict |
|---|---|
| A change cell per write | It doubles the cells of every commit, and a slow reader needs its own expiry. |
| The commit logs | They hold whole transactions, but are trimmed within milliseconds. |
| **The volumes' retained logs** | Chosen. They are kept for resynchronization anyway, and any copy can serve them. |

## Expiry

The audit saw "token has expired" for tokens that succeeded seconds later. The coordinator asked only the owner and the in-sync members; after a blackout that could be one copy rebuilt from a snapshot, while the
copy with the entries was syncing or stale. It now asks every copy in the map once one lacks the entry, records the answers by disk (a count is wrong if the configuration changes during a page), and reports expiry only if
all lack it. Otherwise it returns `unavailable`. The cost: a token that has really expired is reported late while a copy is down, and a continuous backup starts its new base that much later.
`ChangeFeedExpiryTest` reproduces the false expiry. The audit's `random-commit-logs` (seed 802) still fails. Its two expiries were real, but it counts the pages that such a token gets during a blackout, without that volume's changes,
as successes; and it replays an expired token after destroying a site without declaring its disks lost, which now stays `unavailable`.

## Order

The first design delivered whole transactions in version order, with a timestamp as the token. It was dropped on paper:

- A volume's log is in version order only per key. Without a marker in the log, a reader that is hours behind cannot bound what later entries hold. Markers at all times cost the commit path.
- With markers, a stateless page of 4 MiB must read at least one entry of each of 1,008 volumes. During an import those are 512 KiB each, so 99% would be read again for the next page.
- A stateful merge holds a marker interval of the whole cluster's writes in one node.

So the feed is ordered per key, and has a complete version, which is the lowest of the volumes' closed timestamps. The token holds each volume's log position. A close is logged, so that it
binds the next owner, and only while somebody reads.

Known gap: a new keyspace's first commit can be below the complete version, if no owner of the feed's other volumes knew the keyspace when it closed its timestamp, nor when it replied. The change is still delivered.

A cluster that is created again from the same directory has the same id and new logs. Its creation time is in the token's hash, so an old backup stops instead of continuing on the new history.

## Bases

One snapshot for a base of 30 TB cannot be resumed, and holds space for hours. A base is instead read from any number of snapshots. The record's own version tells which changes it
has, so chunks need no version, and any moment after the newest snapshot is exact. Adds are replayed by delta in version order: their sums are in log order, and may include an add from after the moment.

The nodes do not write bases themselves. That would give every node the store's credentials and the key, and needs a job scheduler in the controller. One process with parallel scans was what fitted; its rate is
that of one machine.

## The store

Objects are only created, under consecutive numbers, with `link()` or `If-None-Match`. That fences a second writer without a lock, and the end is found by probing, so S3 needs no listing and no XML.
libcurl signs the requests. Changes are sorted in a temporary RocksDB, because a week has 300,000 segments, too many to merge at once.

The first version took the cluster id from `GetStatus`. Started beside a returning site, it got a status without an id, and refused its own repository. The failure test found it. The id and the list
of restores now come from a node's own map, so saving needs no controller either.

## Undo

The first design tagged an undo with a hash of the job's prefix. Undoing `job-1` and then `job-` subtracted the first adds twice, and a time window made it worse. An undo's id now holds the prefix and
the versions that it reverted, so the history alone says what is left.

A subtraction has no condition, because one would never hold on a busy ledger. A put that lands between the plan and the subtraction is found afterwards, and reported.

## Measurements

All on a 32-core VM with a load average of 65 to 120 from other work. Targets: under 10 s behind, counter p99 within 1.25x, and base and restore at 70% of a plain copy.

| Round | `dd` | Base | Restore (MB/s) | Lag: median, highest | p99 alone, followed (ms) | Node cores alone, followed |
|---|---|---|---|---|---|---|
| 1 | 904 | 284 | 41 | 2.8, 4.7 | 247, 516 | |
| 2 | 389 | 352 | 59 | 3.3, 5.3 | 120, 929 | |
| 3 | 1,181 | 388 | 66 | 5.5, 7.8 | 1,721, 841 | |
| 4 | 1,443 | 227 | 39 | 3.6, 5.7 | 1,036, 986 | 1.96, 1.20 |
| 5 | 312 | 158 | 35 | 2.9, 4.7 | 403, 51 | 1.91, 1.85 |
| 6 | 389 | 270 | 48 | 3.4, 5.2 | 36, 67 | 2.22, 2.05 |

The lag meets its target. The base misses in five rounds of six, and the restore in all, by far: it reads everything twice and writes through ordinary commits. The host's noise hides any effect on p99 and CPU.

With 1,008 volumes, the first version fell behind at 1,000 tx/s with photos (28 s after 24 s), on modelled disks that the load itself overloaded. A page reserved 64 KiB per read out of 4 MiB, so a nearly full page read its
remaining volumes one at a time. It now stops at 4 MiB and reserves out of 8. The lag was then 2.3 to 5.6 s, but on real disks, so the change's own gain is not isolated. `twinstore changes` read that run's backlog at
16,000 changes a second, which is little above the registry's peak of 12,000. A feed is one sequence of pages; partitioning it by volume is the next step.

The simulator test failed in 4 of 20 random-fault seeds on a stand-in for the close that only subtracted 1 s, and passes on the logged close.

## The rules in release 0.3.0

[docs/change-feed.md](../../docs/change-feed.md) summarizes these rules. The constants and exceptions are kept here.

While all members of a volume joined it in the last 10 minutes, its former full copies stay as stale copies and serve the earlier entries.
Entries from before a split need a disk with both volumes, so the copies on their last common disk stay for 10 minutes too.
They are dropped sooner if one of the volume's disks is draining or filling, or if `disk replace` has fenced theirs.

If one copy lacks the entries and another, syncing or stale ones included, cannot answer, the request fails with `unavailable` and names that disk. Retry with the same token.
This lasts until the disk has caught up or the volume has replaced it, so possibly for a whole site outage. If the disk is destroyed, [`disk declare-lost`](../../docs/maintenance.md) ends the wait.
While a node reaches no copy of a volume, its pages hold the other volumes' changes and are never `isCaughtUp`. Without such changes, the request fails with `unavailable`.
A node that has been isolated for 1 s, as at the losing site of a link cut, does not wait for unreachable copies, so the client fails over at once.
