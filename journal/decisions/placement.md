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
