# B29: a backup with one failure domain left got an outdated version

Model-written. Found by a model that tested backups and the change feed: `operations/one_domain_backup_predates_restore`.

**Symptom.** A payment commits in `north/`. A restore of all keys changes only `south/`, and finishes. With one failure domain left, `north/` is backed up, and that backup is restored after the repair. The payment's resend got `failed_precondition` instead of its outcome.

**Cause.** The snapshot's version was the range's last logged timestamp, which lay within the first restore.

**Fix.** It is now also at least the map's latest timestamp sample, and the last commit of every finished restore. Every later owner's clock exceeds both.
The current time was rejected: nothing stores it, so after a blackout a commit could get a lower version.

**Test.** `SingleDomainTest.SnapshotVersionFollowsARestoreOfOtherVolumes`.

**Cost.** None. The stated time can still be up to an hour early; the records were the same then.
