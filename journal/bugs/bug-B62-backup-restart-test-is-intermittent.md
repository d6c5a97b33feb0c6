# B62: the test of a backup across restarts assumed that no snapshot survives

Model-written. Found by repeated runs of the test suite under load. The test was wrong.

**Shown.** Once, `api.test_backup_across_restarts` got a complete backup of the original snapshot, with its 2,000 records, instead of a new one. 24 further runs did not repeat it.

**Cause.** A restarted copy replays the snapshot's pin. If it is in sync by its next tick, it keeps that snapshot for `kInitialSnapshotLease`, and the backup may continue with it.
A model that reviewed the change saw snapshots survive 6 of 231 restarts, each with exact contents, and none beyond that lease.

**Fix.** The test resumes the backup only after that lease has expired. Its assertions are unchanged.

**Cost.** The test takes 16 s longer.
