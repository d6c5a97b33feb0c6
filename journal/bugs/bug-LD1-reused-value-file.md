# LD1: a reused file number loses a large value on all copies

Model-written. Found by a model-written tester of 0.3.0.

**Shown.** The wall clocks were an hour ahead for half a second. After a rolling restart, an acknowledged upload was unreadable on all four copies under `HEALTH_OK`. Its first read failed four disks.

**Cause.** Three mistakes in a row.

1. The log numbered a value file `max(last + 1, wall clock)`, and a restart took `last` only from the log's own files. The cells still kept a higher one.
2. The cells took an existing name for a link to the log's file.
3. A value with a wrong checksum failed its disk, and quarantined its volume.

**Fix.**

1. Numbers continue above those of the log's files, the cells' files and `last-indexes`.
2. Adoption, forks and copies by differences compare inodes.
3. A damaged value is repaired from another copy, or fails by name: [damaged-values.md](../decisions/damaged-values.md).

**Disks of 0.3.0.** A disk that 0.3.0 opened last verifies all its large values at once. Before that, it copies the values of a reused number from its own log, which within the retention is the only place that has them.
`tests/upgrade/upgrade_reused_value_file.py` lets the real 0.3.0 damage the disks, and upgrades node by node. It reads nothing before it has seen these results:

| Damaged copies | The logs still have the value | Result |
|---|---|---|
| 4 | Yes | All are repaired from their own logs. |
| 3 | No | All are repaired from the fourth. |
| 4 | No | Status shows `VALUES_DAMAGED`, each node's log names the key, and only that record fails. |

A volume that 0.3.0 has already quarantined is not brought back.

**Found on the way.**

| Finding | Fix | Test |
|---|---|---|
| With a reused number, extents overlap, and `find_holes` could punch the rest of an older, intact value. | It keeps the highest end. | None of its own |
| `last-indexes` lists released files. A new file with such a number inherited the low index after a restart, and was released under its entries. 0.3.0 needed a crash before its first maintenance; plain consecutive numbers would have made it common. | Its numbers count as used. | `ValueLogTest.NewFileDoesNotInheritTheLastIndexOfAReleasedOne` |
| `ValueLogVerifier` lists existing files, so it never missed one that was lost while the node was down. | The verification of a segment checks the files that its entries name. | `ValueLogTest.VerifierFindsThatAFileWasLostBeforeTheDiskWasOpened` |

**Wrong guesses.** Reading only the newest value of each file seemed enough for the upgrade, but misses the punched holes above.
The first version of `VolumeModelTest` passed 27 runs without the fix: the log keeps its newest value file until other entries push it out. With that operation, 10 of 21 runs failed.
With the fix, it failed 1 of about 70 runs: a disk with a truncated table did not open, because RocksDB words that damage in two ways. The replica's model test found the same, and `confirm_data_loss` now tries three times.

**Tests.** `VolumeModelTest`, `ValueLogTest`, `ValueDamageTest`, and in `tests/regression/` `clock_step_reuses_value_file.py` and `damaged_value_costs_one_record.py`.
