# Upgrade false volumes full

Model-written. Found by a model that tested the operator's tools. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/operations/upgrade-false-volumes-full.py`. Commit e2a1f83 in the history has a fix that is not applied: it is not linted, and the reproductions passed only on an earlier state of it.

**O24, O22.** After the upgrade, a small volume is `VOLUMES_FULL` and refuses every put and add. No fault is needed.

Steps: 0.1.0 stores 180 MB of photos in 12 volumes and 5 MB of small records in another. The disks have 310 MiB (60% full). Upgrade, and write to the small volume.

Got: `HEALTH_CRITICAL`; 40 of 40 writes get "volume 13 ... is too large for its disks". It takes 2% of a disk.
Expected: the writes commit.

Repeated: 2 of 2. Also once with evenly spread small writes on disks 46% full, after a clean stop; 0.1.0 served that load without error. Control (0.2.0 stores the data) passes, 1 of 1.

Cause: until the migration ends, `cell_database.cc:323-327` attributes blob bytes to a range by its share of the tables, and also scales memtable bytes by that ratio. `cell_maintenance.cc:84` reports the result as the volume's size. Above about 43% of blobs the migration does not start (`cell_migration.cc:29`), so the state lasts.

Same estimate: `cell_database.cc:466`, `cell_export.cc:39`.
