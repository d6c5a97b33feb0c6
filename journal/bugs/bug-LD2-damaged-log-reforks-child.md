# LD2: a damaged log made a disk fork a split's child again

Model-written. A model-written tester found it on 0.3.0: after a split and one inverted bit in one disk's log, reads missed 7 to 9 of 43 records under `HEALTH_OK`, and rebuilds spread the loss.

**Cause.** A copy's lineage was stored only in the disk's log, and its cells elsewhere. Damage to the log takes the lineage back to the manifest's, or to an older one, while the cells stay new.
`needs_fork` took the old lineage as proof that the parent was from before the split. It deleted the intact child, and forked the parent, which had already purged the child's keys.
Both volumes go on with the same epoch numbers, so the child's owner accepted the parent's position.

**Fix** (rule S9).

- The header, which is stored atomically with the cells, has the lineage's rows from the base on. A copy opens with the later of the two lineages. A header of 0.3.0 yields one row, from its own position.
  Every decision that reads the lineage is thereby right, also the inventory for `accept-loss`, which reported such a copy as having no base.
- A fork needs all traces of both volumes to be from before the split: lineages, headers and log entries. It never replaces a child whose cells the parent has lost.

This covers every route by which the log loses a lineage: a damaged segment header, a truncated or missing segment, an unreadable sector, and a lost manifest with a pinned old segment.

**Rejected.**

| Option | Why not |
|---|---|
| Compare only the base's epoch with the split's | After a snapshot or a salvage, the cells are newer than the base's position. |
| A volume id in the header | 0.3.0 copies unknown fields into a fork's header, and leaves them stale, so a rollback would make right copies look wrong. The epoch already tells the two volumes apart where it matters. |
| No fork on a disk with a new UUID | The evidence would again be outside the copy, and a disk that missed a split and was damaged elsewhere would copy the whole child. |

**Copies that 0.3.0 has already forked wrongly:** see [fork-check.md](../decisions/fork-check.md).

**Tests.** `tests/regression/damaged_log_reforks_split_child.py` fails on 0.3.0. `ReplicaModelTest` runs replicas and forks on the real engine through splits, snapshots, crashes and damage to any one file.
Without the fix it reports a lineage that does not describe its cells. Without that assertion too, 1 of 16 seeds reaches the wrong fork itself. Its first version never did:
the damage must precede the next manifest, so half of its splits are now followed by damage.

**Cost.** About 20 bytes in each header. 0.3.0 ignores the field.
