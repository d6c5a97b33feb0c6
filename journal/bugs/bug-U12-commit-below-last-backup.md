# U12: a write committed below the version of a backup that lacked it

Model-written. Found by the model that made the last copy exportable: `known/last_copy_backup_misses_lower_version`.

**Symptom.** The last copy was backed up and then failed. The other disks returned, and committed an unacknowledged write with a version below the backup's.

**Cause.** The record had reached them and not the last copy. From their logs alone, they cannot tell it from an acknowledged record.

**Fix.** The cluster map tells them. A commit log's sole in-sync member has every committed record. If it is a new owner, it reports the first version that it lacks, and confirms no snapshot until the map has that version.
Each later epoch start releases the earlier epochs' records from that version on, so they commit only together with their release. Truncating the log was rejected, because the copies' uncommitted epoch starts may differ.

**Tests.** `L17ReturningDisksDiscardARecordThatTheLastCopyLacked`, `L17SnapshotWaitsUntilTheMapHasTheEndOfEveryCommitLog`. The simulator checks in every run that no discarded record is acknowledged or applied.

**Cost.** One field in the map and in reports. Scans with one failure domain left start one map revision later, and wait if the controllers lose their quorum just before it.
