# U12: with one failure domain left, the last copy could not be backed up

Model-written. A model that tested scans found it: `transactions/one_failure_domain_stops_partitioned_scans`.

**Cause.** Partitions and scans of outcomes needed a logged snapshot. Besides, an owner whose takeover could not finish served no scan at all.

**Fix.** Such scans use an owner snapshot, which now also collects outcomes. An owner that has not taken over pins once every commit log has shown that no write to its volume is pending (L17).
No log holds that snapshot's timestamp, so `snapshotVersion` is the highest logged timestamp that it covers. A restore relied on the refusal of its first scan, and now checks that scan's token before it announces itself.

**Tests.** `SingleDomainTest`, of which five cases fail without the fix, and `test_backup_last_copy.py`.

**Cost.** Two fields in a reply. The snapshot is lost with an owner.

Separate entries cover [the snapshot's version](bug-B29-one-domain-backup-version.md), [a later commit below it](bug-U12-commit-below-last-backup.md) and [pending writes](bug-U12-pending-writes-stop-reads.md).
