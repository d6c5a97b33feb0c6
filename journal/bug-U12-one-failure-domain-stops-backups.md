# U12: with one failure domain left, the last copy could not be backed up

Model-written. A model that tested scans found it: `transactions/one_failure_domain_stops_partitioned_scans`.

**Cause.** Partitions and scans of outcomes needed a logged snapshot. Besides, an owner whose takeover could not finish served no scan at all.

**Fix.** Such scans use an owner snapshot, which now also collects outcomes. An owner that has not taken over pins once every commit log has shown that no write to its volume is pending (L17).
No log holds that snapshot's timestamp, so `snapshotVersion` is the highest logged timestamp that it covers. A restore relied on the refusal of its first scan, and now checks that scan's token before it announces itself.

**Tests.** `SingleDomainTest`, of which five cases fail without the fix, and `test_backup_last_copy.py`.

**Cost.** Two fields in a reply. The snapshot is lost with an owner. A backup's time is that of the last logged entry, which may be well before the backup.

**Open.**

- A volume with a pending write serves no scan, which is likely if the domains failed under load. A record in a commit log's uncommitted tail may have been acknowledged, or may be dropped by a later recovery, so a snapshot can neither hold nor omit it.
  Writes that are known to be committed could be added to the snapshot; that was not built. `known/last_domain_refuses_pending_key` shows it.
- If the last copy is then lost and the other disks return, a log can recover an unacknowledged record that the last copy never had. Its version may be below that of the backup, which lacks it.
  `known/last_copy_backup_misses_lower_version` shows it. The returning disks cannot tell that record from an acknowledged one, so they may neither drop it nor change its version.
  A lower `snapshotVersion` would be below writes that the backup holds. Only refusing the backup prevents it, and that would leave the last copy unsaved.
