Model-written.

# A rerun reported keys as restored that its job had never restored (WA16)

Found by a model-written tester. The fix of [LD3](bug-LD3-rerun-deletes-writes.md) introduced it, so no release has it.

**Symptom.** A restore was interrupted, and a restore of another backup unblocked a keyspace or a prefix. The rerun exited with 0 and listed the keyspace as finished, although it had the other backup's records. `--dry-run` showed no difference there.

**Cause.** The plan had two kinds of keys, those that the job may still write and all others, and took all others for finished. The simulator's model exempts the keys of other jobs, and does not run the command's report.

**Fix.** `find_omitted_ranges` returns the keys that the job may not write, and that neither it nor a restore of the same moment has finished. After a further run has restored the rest, the command compares those keys with the backup. If records differ, it counts them by keyspace, names `--job-name`, and exits with 2. A dry run prints the same message.

**Cost.** One more listing of the restores per rerun or dry run, and a comparison of the omitted keys. Only a listed restore proves that keys are finished. So the command also compares a keyspace that was added after the first run, or whose restore the map has summarized, and exits with 2 if clients have changed it.

**Test.** `test_rerun_reports_the_keys_that_another_restore_has_released_with_other_records` of `RestoreRerunTest`.
