# Splitting volumes

A keyspace refused writes at its volume count times half a disk, whatever nodes it gained (G1). [docs/growth.md](../../docs/growth.md) describes the result, and
[protocol-rules.md](protocol-rules.md#splits) its rules.

## Decision

A split is an owner move whose successor is two volumes. One revision copies the row, with its history, and gives both a new tenure. Recovery, leases, fencing and the takeover of
commit-log records then need no new case: each volume is a legal successor of the parent. There is no state between "not split" and "split" in the map, so nothing has to be rolled back.

Parent and child may keep different prefixes of the parent's uncommitted entries, if one of them fails over during the split. That is harmless, because a commit log holds those transactions and
delivers them to both (S3). Any write path that bypasses the commit logs must hold up the split (S8).

| Option | Why not |
|---|---|
| Freeze the parent, log a split entry, fork at that index, and then publish the child | Three states and a rollback. A controller quorum that is lost after the freeze blocks writes, which otherwise need none. |
| Two new ids, and a retired parent | Every token, record and outcome would name a volume that is gone. With a surviving parent, half of them stay right, and old snapshots stay where they are. |
| Copy the child's keys to a new volume, with dual writes | Twice the space, a copy across the link or one per site, and a second replication protocol. |
| A whole keyspace in one revision | Its slowest volume would hold up all, every disk would fork all its copies in one pause, and the purges' space would have no bound. |
| Drop foreign keys in compactions | Copies would differ at equal indexes, so scrubs, snapshots, chunks and salvages would each need the filter. Deleting through the log costs the keys' suffixes on the link. |
| Key ranges or consistent hashing | Released clients compute hash modulo count. |

## Automatic doubling

It needs most volumes to be large, because one huge tag would otherwise double a keyspace up to the id limit. A volume's size counts again only after it has changed by a quarter since the split,
because foreign cells stay in the reported size until their tables are compacted.

## What went wrong

- A backup resumes a partition on a new snapshot. With partitions by index modulo count, a split moved keys between partitions, and a resumed base would have lacked them (S6). Found by reading the backup.
- Splits first waited for restores. Seeds with an abandoned restore then never finished their splits. Restores route each commit by the present map, so the wait was dropped.
- Format 2 hashed a request volume by volume, so after a split a resend of such a transaction got `already_exists`. The test on released data found it; the hash now groups by initial volume.
- The room check first counted half of the whole volume. A volume of photos on a disk that was 85% full could then never split, although value files are not rewritten. It counts only tables.
- Punching a hole for one volume would destroy the other's value in a shared file. The reclaimer punches only what all linking generations have released.
- A model-written review found that balance expired feed positions from before a split, 90 s after it and without a fault: each volume kept an old member, but no disk kept both. Retention now
  looks at a volume together with its ancestors. Resetting `join_seconds` at the split was simpler, but would keep every copy that moves in the next 10 minutes, or mistake a later member for an original one.
- The same review found that a returning disk forked a former log-only copy before deleting it. A simulated disk that such a log had filled to 70% then failed at each of its 7 opens in 120 s. Such forks now wait until the map needs them.

## Checks

G1's script (one volume, 300 MiB disks, 2 and then 4 nodes a site, no command) used to be refused with the site 27% full. Continued at about 3 MB/s, it is now refused at 86%, with 8 volumes.
At about 10 MB/s, and with the first room check, the writes outran splits and moves at 56%.

Scripted tests catch all ten planted bugs `s1_` to `s7_`. Of six that were also run on 120 seeds, five were caught there; a scan that keeps its outdated volumes was not.

One seed of 520 after that review failed its convergence check. After a restart, 12 volumes replayed 800 snapshot pins on a disk, and the simulated store charges each a write latency of 40 ms,
which exceeds the check's 20 s. It passed with a longer timeout, which was not kept. The real store shares one snapshot among consecutive requests; the simulated one does not yet.

## Measurements

These figures, and the reasons for which a split waits, stood in `docs/growth.md` until 5786da36.

Every volume is split once under 500 tx/s and as many lookups, on 4 nodes of one shared virtual machine with 32 Xeon cores. No request failed.

```sh
twinstore-lab drill maintenance --scenario splits --nodes-per-site 2 --disk-groups 2 --disks-per-node 1 --rate 500 --phase-duration 5 \
  --volumes 2 --disk-mode modelled --data-mb 800 --link-mbit 2000    # Or: --volumes 1 --copies-per-site 1 --data-mb 6000 --link-mbit 0
```

| | 800 MB in 6 volumes, modelled disks, 3 runs | 6 GB in 5 volumes, real disk, 1 run |
|---|---|---|
| Longest pause of a volume | 0.20 to 0.23 s | 0.06 s |
| Until the foreign cells are deleted | 2.3 s | 3.3 s |
| Peak disk space above that before | 0.8 to 1.8% | None |
| Link traffic meanwhile, and in an equal time afterwards | 9.5 to 9.8 MB, and 8.5 to 10.5 MB | 16.6 MB, and 13.5 MB |

No larger volumes have been split.

| A split starts only while | Reason |
|---|---|
| All copies of the volume are in sync and on working disks, and every commit log serves | The pause stays short. No volume splits during a site outage. |
| Each of its disks stays below 90% with another half of the volume's tables, which hold no [large values](../../docs/formats.md) | One volume may rewrite its half of a shared table before the other frees it. |
| The previous splits' volumes have served for 1 s | A scan of the keyspace needs a moment at which no volume is paused ([OT1](../bugs/bug-OT1-split-fails-scans.md)). |
| None of its disks is forking another volume | Forks run in sequence, so each would wait for the others ([OT11](../bugs/bug-OT11-split-stops-volumes.md)). |
| Each of its disks has at most 8 copies and 1 GiB with foreign cells, or no such copy | That bounds the space and the work of the deletions. |
| None of its disks is [migrating](../../docs/formats.md) | The earlier formats have no files per volume. |
