Model-written.

# A restore took the moment of another backup's interrupted restore (LD11)

Found by a model-written tester. The fix of [LD3](bug-LD3-rerun-deletes-writes.md) introduced it, so no release has it.

**Symptom.** A cluster had two continuous backups. After an interrupted restore of the outdated one, a restore of the current one without `--at` exited with 0, and had restored the outdated one's last moment.

**Cause.** A job's id identified the backup only by its cluster and its moment. Without `--at` it omitted the moment, so all continuous backups of a cluster shared one job.

**Fix.** Without `--at`, the id has the catalog's `repository_id` instead of the moment. Ids with a moment are still those of 0.3.0. A run that takes its moment from an unfinished job now says so, and names `--job-name`.

**Limit.** A copy of a backup has its `repository_id`, so it continues the same job, at that job's moment and with that notice. With the location in the id, a rerun from a moved backup would revert the writes to the finished keyspaces.

**Tests.** `JobSelectionTest.CommandWithoutMomentHasAnotherJobForAnotherBackup`, and `test_restore_of_another_backup_does_not_take_the_moment_of_an_interrupted_one` of `RestoreRerunTest`.
