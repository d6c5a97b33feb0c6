# The storage leads of 0.3.0, and its model tests

Model-written.

| Lead, from reading | Verdict |
|---|---|
| Other routes to a wrong fork | Covered by the lineage in the header ([LD2](../bugs/bug-LD2-damaged-log-reforks-child.md)). |
| A stale entry of `last-indexes`, and a verifier that lists only existing files | Both fixed with [LD1](../bugs/bug-LD1-reused-value-file.md). |
| RocksDB's `LockFile` blocks other disks | Fixed with [CH1](../bugs/bug-CH1-errno-aborts-node.md). |
| `has_room_for_split` judges each volume alone | Harmless, by reading. Volumes split together on a disk only while they have 512 MiB in all, so they take at most 256 MiB beyond 90%. Only a disk under 5 GiB could reach 95%. |
| A disk that was copied without hard links frees little | **Confirmed and fixed.** After a split, the reclaimer punched only what both volumes had released, and only in the first one's file. It now groups the names by inode. `ForkTest.ValuesAreFreedAfterTheDiskWasCopiedWithoutHardLinks` fails without that; it was not run on a cluster. |
| The event loop closes log segments | Open. By reading, only when a disk is closed: its spare segment and its cached readers. No test shows a delay. |

## Do the model tests notice a removed fix?

Each fix was disabled by a temporary change, and the default seeds were run once.

| Removed | Test | Failed seeds |
|---|---|---|
| LD2: the header's lineage, and the fork's other evidence | `ReplicaModelTest` | At least 12 of 33 |
| LD1: the numbering and the comparison of inodes | `VolumeModelTest` | 1 of 6; with two other sets of seeds, 2 and 0 |
| The same, once the model gave the busiest volume the newest value file across clock steps | `VolumeModelTest` | 3 of 6; with another set, 0 |

With the fixes, and with [aligned frames](../decisions/log-block-rewrite.md), 54 further sets of seeds of `VolumeModelTest` and 20 of `ReplicaModelTest` and `StoreModelTest` found nothing.
`VolumeModelTest` depends on real threads, so its seeds do not replay exactly. `ValueLogTest` has a deterministic test for each half of LD1's fix.
