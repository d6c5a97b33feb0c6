# B29: a backup with one failure domain left gets an outdated version

Model-written. Found by a model that tested backups and the change feed. Open; no fix was attempted.

**How it shows.** A payment commits in `north/`. A restore of all keys changes only `south/`, and finishes. With one failure domain left, `north/` is backed up, and that backup is restored after the repair. The payment's resend gets `failed_precondition` instead of its outcome. Nothing applies twice.

**Cause, from reading.** `OwnerSnapshotOpener::get_version` returns the range's last logged timestamp, which here lies within the first restore. `WriteTracer::trace_latest_restore` then treats the backup as one made during that restore.

**Same mistake, not reproduced.** A range that was never written gives version 0, which the follower treats as an incomplete base.

**Test.** The known issue `operations/one_domain_backup_predates_restore`.
