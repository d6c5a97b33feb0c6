Model-written.

# An unreadable IDENTITY file aborted the node

| | |
|---|---|
| Found by | A model that tested storage. |
| Symptom | The process aborted at every start (`unreadable-identity-sector-aborts-node`). |
| Cause | RocksDB 7.8 asserts that a failed read of this file is an I/O error, and the adapter reported corruption. |
| Fix | The file reads as empty, and RocksDB replaces it. No data depends on it. |
| Test | `UnreadableRocksdbIdentityIsNoDamage`, which aborts without the fix. |
| Rerun | The script passes. |
| Cost | None. |
