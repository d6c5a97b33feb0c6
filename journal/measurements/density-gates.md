# The gates for dense storage

Model-written. One run each on d1eb6201, on four CPUs of a machine with a load average of 50 to 150. The counts do not depend on that load.

| Measure | Gate | Result | Source |
|---|---|---|---|
| Device reads per present key; per absent key | 1.2; 0.1 | 0.995; 0.006 | `twinstore-density-bench --volume-mb 700 --write-buffer-mib-per-volume 21 --lookups 20000` |
| MB written per volume-hour to expire outcomes | 5 | 0.001, without the merges of outcome files | The same |
| Share of a volume read to drop it | 1% | 0.046% | The same |
| Device bytes per photo byte, four copies | 5 | 4.43 on one machine, but **6.2** on 48. Neither was rerun; one copy without a log writes 1.03. | [Staged values](../decisions/staged-values.md), [48 machines](where-the-time-goes.md) |
| Modelled hard disks at 100% after a bulk load; at 170% | No failure; no timeout | 699 of 699; 1,144 of 1,144 | `bench/density/hard_disks.py` |
| Memory, descriptors and restart time at 8 TB a node | Stated | Extrapolated from 7.4 GB, without the replay of the log | [Sizing](../../docs/sizing.md) |
| Formats 2 to 4 migrate while they serve, through crashes and on a full disk | | The tests pass. They inject faults at random, not at every step. | `MigrationTest` |

## A full disk only refuses

| Test | Load | Result |
|---|---|---|
| `mixed_load_fills_disks.py`, seeds 1 and 10200001 | Uploads, inserts, overwrites, open scans, and restarts of real nodes | Both pass. They had 4 and 5 restarts, and generations from snapshots on the disks. |
| `SpaceReservationTest.Q1RandomMix*`, 200 seeds from 10,200,000 | Uploads, overwrites, open scans, power losses and emptied disks in the simulator | All pass. |

The script asserts neither that a scan nor that a rebuild took place, empties no disk, and its seed does not replay the timing. The simulator test was added for those, and its disks have no tables or value files.
A disk can still refuse puts early (U6, S8), or be filled by a returning copy that cannot be postponed (S7).
