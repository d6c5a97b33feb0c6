Model-written.

# Damage to RocksDB's MANIFEST stayed hidden

| | |
|---|---|
| Found by | A model that tested storage. |
| Symptom | Three damaged copies counted as healthy (`damaged-rocksdb-manifest-counts-as-healthy`). |
| Cause | Only an open read `CURRENT` and the `MANIFEST`. |
| Fix | Each verification pass reads both from the device, and checks every record's CRC. |
| Tests | `VerifierFindsDamagedRocksdbManifest`: without the fix the disk had not failed after 100 s. Also `VerifierFindsDamagedCurrentFile` and `ManifestOfSeveralBlocksPassesVerification`. |
| Rerun | The script passes. |
| Cost | Such a disk loses its cells and is rebuilt when the damage is found, instead of at its next start. |
