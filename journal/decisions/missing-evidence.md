# Deletions, re-creations and fences that missing evidence decides

Model-written, by reading `src/storage`, `src/replication` and `src/node` after [LD2](../bugs/bug-LD2-damaged-log-reforks-child.md).
The rule: damage can remove any one record, so the absence of a record must not destroy a copy. It may move files to the quarantine, or make a copy count for less.

## Copies

| Place | What is missing | Verdict |
|---|---|---|
| `needs_fork` deletes the child and forks again | A lineage of after the split | **Wrong; fixed** (LD2). |
| The same, when both lineages and both flushes are lost | The same, while the log has later entries | **Wrong; fixed.** The child's acknowledged entries were deleted. Entries now count as evidence. |
| The same, when the parent's cells are quarantined | The child's lineage | **Wrong; fixed.** An empty parent replaced the child's cells. It needs two damaged files. |
| The inventory and `SealReply` describe a base as unusable | The lineage row of the base | **Wrong; fixed** by the lineage in the header. A salvage could have replayed old entries over such cells, or chosen an older copy. |
| `Replica::finish_staging` drops the old generation | Nothing | Right. The replacement is durable first. |
| `Replica::discard_staging` | The staging's epoch in the lineage | Right. It runs only for a newer snapshot, or once the base has passed the staging. |
| `apply_volume` creates an empty copy | A stored copy | Right. A disk that lost one has a new UUID, and joins as syncing. The log's old entries stay. |
| `apply_volume` deletes a stored volume that the map lacked at the disk's attachment | The volume in a recovered map | Right. A volume that an outline restores comes with a request for the inventory, and is kept. Otherwise the id was issued again, which waits for every inventory. |
| `attach_disk` deletes scratch volumes | Nothing | Right. They hold changes of snapshots, which end with the process. |
| `RetainedLogs::apply_map` drops an image in memory | The disk among the log's copies | Right. The map states that, and the disk's files stay. |
| A misforked copy is rebuilt | Nothing | Right. Foreign records prove it wrong, and its cells stay until the snapshot is durable. |
| `ValueRepairer::is_value_lost` | The value in the cells of a syncing or emptied copy | **Wrong; fixed** ([LD10](../bugs/bug-LD10-rebuild-spreads-placeholder.md)). |
| `try_delete_copy`, and the evidence of `accept-loss` and `disk replace` | The disk in the map | See LD6 and LD7. |

## Files

| Place | What is missing | Verdict |
|---|---|---|
| `recover_disk` formats a directory, and deletes its recorded UUIDs | The manifest, `log/` and `cells/` together | Right. No data is left, and the disk gets a new UUID. |
| `load_manifest` takes the log for new | The manifest and every segment | Right. The cells stay, and the disk gets a new UUID. |
| `format_cells` | Every file in `cells/` | Right. |
| `load_catalog` takes a disk for format 3 or 4 | Both catalogs | Right. With any generation's directory it is damage, and all moves to the quarantine. |
| `delete_unlisted_files` deletes a generation | Its entry in a catalog that passed its checksum | Right. The manifest has the catalog's lowest sequence number, and a catalog's second copy lacks only an unacknowledged change. |
| `Generation::delete_unused_files` deletes RocksDB's files | `CURRENT` | Right. The state's ingestion count is compared first, so a lost `CURRENT` is damage. |
| Log recovery deletes a segment | A valid frame in it | Right. It has no readable entry. A damaged header or frames out of order move it to the quarantine. |
| Log recovery takes an invalid last frame for a torn write | A later frame or sync mark | Undecidable on the disk. The controllers compare its write counter with their checkpoint. |
| `verify_logged_values` drops an entry | Its value | Right. It is reported as damage. |
| `SpaceReclaimer` frees values | Their rows in the value index | Right. The index is read with checksums, and an error stops the pass. |
| `confirm_data_loss` refuses to open a disk | Two equal errors | **Wrong; fixed.** It destroyed nothing, but kept all of the disk's volumes out of service: see below. |

## Fences

| Place | What is missing | Verdict |
|---|---|---|
| `DiskIdentityCheck::holds_fenced_data` | Every UUID of a disk of format 3 | Right. It refuses the disk only if its latest data is fenced, and changes nothing. |
| `DiskIdentityCheck::find_refusal` | The label, and the UUID in the map | Right. It changes nothing. |
| `is_fenced_by_wildcard` | The disk's outline, which damage to the log may take | Accepted. It needs an operator's `declare-lost` of that disk after a forced recovery, and UUIDs that the map never knew. The files stay. |

## What the model test found

`ReplicaModelTest` damages any one file, and then lets the replicas decide. Besides LD2, about 1 seed in 150 left a disk that never opened again, after one table was truncated or had an unreadable sector.
Damage counts only if two attempts report it alike. RocksDB described it otherwise in the first attempt than in the second, so it passed for transient at every open.
Ignoring the differing part of the message fixed only the unreadable sector. Now there is a third attempt, and two consecutive ones must agree. Why the first differs is not established.
