# Placement

**Problem.** A disk's volumes should have their other copies on many disks, so that a rebuild reads in parallel. But each
distinct replica set is one more combination of failures that loses data.

The options were compared by reasoning. Only the chosen one was built.

- *Fixed mirror pairs.* The fewest sets, but one source per rebuild.
- *An independent choice per volume.* The widest spread, but the number of sets grows with the number of volumes.
- *A hash function such as CRUSH.* Needs no table, but the map lists members anyway, and 28 copies a disk are too few for
  hashing to balance.
- *Chosen: a bounded pool of sets, each taken from the least loaded independent disks.* Ties break by a hash of volume and
  disk. The pool has 12 sets per disk, and further volumes reuse it in order.

`cluster_test` checks the result for 576 disks and 4,096 volumes: at most 1,728 sets, 27 to 30 copies and 4 to 11 owned
volumes per disk, and at least 8 rebuild sources in the same site for every disk.

Balance per disk was not enough with few volumes: a node owned 0 to 2 of 14. Ties now go first to the node with the fewest
copies and owners; [throughput.md](../measurements/throughput.md) has the measurements.

Replacements after a failure use the same least-loaded choice but not the pool, so the number of sets grows with repairs,
up to the number of volumes. Balance counts copies, not bytes; a disk over 85% full sheds copies.

Looking for a lighter disk for every copy took 66 to 76 ms per pass at full size, which would delay an eviction. The
search now runs only when a site's heaviest and lightest disks differ by a third.

## Balance per keyspace

Model-written. After 2 nodes per site grew to 4, the first keyspace had moved to the new nodes whole and another not at all, and nodes owned 1 to 13 volumes: moves compared only the disks' totals, in the order of the ids.

Separate rules for keyspaces and totals could undo each other's moves. A move must now lower three sums of squares lexicographically: the keyspace per node, the keyspace per disk, and the disk's total.
Ownership uses the keyspace per node, the node's total and the disk's. The same growth, on real processes, now ends with 10 or 11 copies of each 21-volume keyspace per node, 7 owned volumes and 19 to 21 MiB.

- Repairs keep the choice by totals. By keyspace and node, a failed disk's copies would all be rebuilt on its own node.
- Bytes are not weighed. A keyspace's volumes are alike unless a tag is large, and weights that change could reverse moves.
- The test of a site's heaviest disk is gone. A pass searches once per keyspace and disk; its time at full size was not measured again.
- A nearly full site could end with its only room beside the other copy of the volume that needs it. Other volumes now move there, for one such volume at a time.

## Balance by bytes and capacity

Model-written. It replaces the counts of copies above. A few large tags, or disks of two sizes, left nodes uneven although their counts were equal.

A volume now weighs its measured bytes against its keyspace's mean, and each load is divided by capacity. The three measures and their tolerances stay, so moves still end. Ownership stays a count.
Sizes that change cannot reverse a move unless a load changes by twice the tolerance.

`CopyBalancerTest` runs the planner alone, and doubles the nodes. An exact balance would move half of the bytes. Planning times are processor time on a busy machine, one run each.

| Case | Bytes moved | Largest deviation of a keyspace's bytes or owners on a node | Longest pass |
|---|---|---|---|
| 24 to 48 nodes, 576 disks, 4,098 equal volumes | 48% | 7% | 35 ms |
| 8 to 16 nodes, 768 volumes, of which every 16th is twelve times as large | 51% | 9% | 4 ms |
| Then 30 rounds in which every size changes by up to 10% either way; 30 more | 0.38%; 0.02% | | |
| A third of the nodes have disks of twice the size, and then another third | None at creation | 15% | 3 ms |
| 48 nodes, of which a quarter form a machine that must hold half of the copies | None | | 29 ms |

On real processes, 4 nodes grew to 8 with three keyspaces of 32 to 48 volumes, whose sizes ranged from 0.2 to 13 MB. Each keyspace's bytes ended within 11% of the mean on every node, and its owners within 17% (one run).

| Attempt | Result |
|---|---|
| Any useful move, as before | The second case moved 56%. A new node that had received one large volume passed its small ones on. |
| No move to a heavier disk, even for a lighter node | Still 56%, so the guess that sources were chosen badly was wrong. Removed. |
| **Nodes below the mean keep their copies while one above it can give** | 51%. Without the second condition, a machine that is below the mean for good would never fill a new disk. |
| Rank new copies by (count + 0.5) / capacity | Large and small disks never tied, so they shared no volume, and ownership could not even out: 50% off. Rounding the quotient down mixes them. |
| Try every disk for every copy, behind a test against the site's least loads | 234 ms of wall time in the last case, where every copy has lighter disks that it cannot use. The search now skips whole nodes and machines. The former cache did not cover that case either. |

## The rules in release 0.3.0

[docs/failover.md](../../docs/failover.md) summarizes these rules. The constants and exceptions are kept here.

One revision holds every change that a failure calls for.

| Situation | Change |
|---|---|
| A member is evicted | It becomes a stale copy. A syncing member replaces it, in the same site if a disk there shares no disk group or machine with the other copy. |
| A site is down with `copies_per_site = 1` | The survivor adds a member in a second disk group. |
| The evicted disk may return | Its replacement takes only new writes for ten minutes, unless the volume is on its last copy. |
| The evicted disk returns | It displaces its replacement and catches up. A node returns once it reaches every node in service, and joins at most 32 write sets every 200 ms. |
| More than half of a site's machines are down or have only failed disks | Its other disks keep or take back their own copies, and replace none that are expected back. |
| The owner is evicted | An in-sync member takes over, in the home site if possible. |
| A site has lost half of its disk groups | It hands over every volume that the other site can take. |
| The only current copies are in the site that lost a cut | The volume stays there, with members in that site only. |
| A member is evicted as hung or slow, and its delay is under four times the mean sync of another member | It stays until the volume has its target without it, unless its site is lost. |
| Every disk of a commit log has failed or hangs | It recovers on other disks [from a member's memory](../../docs/architecture.md#commit-logs). |
| No in-sync member is left | The live disk that was in sync last runs recovery, and yields to a more recent one that returns. Without enough evidence the volume waits unchanged. |
| Both sites have their target of in-sync copies that are not outvoted | Surplus members and stale copies are dropped. While every member joined in the last 10 minutes, former full copies stay for the [change feed](../../docs/change-feed.md#cost-and-expiry). |
| The home site is back | After 2 s, 1/32 of all volumes (at least 4) fail back every 200 ms. After a site outage, a keyspace waits until the site has a full copy of three quarters of its volumes. |
| No disk has [room](../../docs/disks.md#room-for-a-rebuild) for a replacement | The volume stays below its target, and keeps taking writes. If the only room is in the disk group or machine of its other copy, other volumes of its keyspace move there. |
| A disk is over 85% full | It moves copies to disks that stay under 75%. |
| No disk has changed for a minute | Each keyspace's copies move from nodes that have 15% more of its bytes than another, and then from disks that have a third more, both in proportion to capacity. A volume counts as a ten-thousandth of a disk larger than it is, so small ones are balanced by their number. New copies also go to disks in proportion to capacity. |
| A node owns 5% more of a keyspace than another node with a copy in that site | The ownership moves, if that leaves them closer. Among equals, it evens out the nodes' totals, and then the disks'. |

[Monitoring](../../docs/monitoring.md#status) describes how all this is reported, and [maintenance](../../docs/maintenance.md) the planned changes.
