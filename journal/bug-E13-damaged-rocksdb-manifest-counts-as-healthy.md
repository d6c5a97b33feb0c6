# Three copies with a damaged RocksDB MANIFEST count as healthy

Model-written. Found by a model that tested storage. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/storage/damaged-rocksdb-manifest-counts-as-healthy.py`. No fix has been merged.

**Promises:** B13, M2. O16 and disks.md admit the limit.

**Steps:** invert one bit of `cells/MANIFEST-*` on three of four open disks. Wait three scrub intervals. Stop the lab, and run `twinstore inspect`.

**Expected:** the damage is found and repaired, or the last copy is reported.
**Got:** `HEALTH_OK` with 4 healthy copies, while `inspect` finds 1 intact disk. By disks.md, such a disk usually loses every volume at its next open, so damage accumulates unseen until a blackout exposes all of it at once.

**Repeated:** 2 of 2. Control (the bit in a value file): found and repaired, exit 0.

**Cause:** `list_cell_files` (`cell_verification.cc:33`) and `DiskVerifier::start_pass` (`disk_verifier.cc:97`) omit `MANIFEST`, `CURRENT` and `IDENTITY`.
