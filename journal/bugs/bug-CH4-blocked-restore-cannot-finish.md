Model-written.

# A restore that had blocked its range could not finish (CH4)

Both forms were found by a model-written tester.

| | Full disks | Retention |
|---|---|---|
| Symptom | Every run failed at its first put, and the range refused the deletions that would make room. | The follower deleted the base that a restore was reading. |
| Cause | Puts and deletions shared batches, and the first refusal ended the run. | The marker named the moment. A base that was unfinished when the restore chose its own could get an earlier version than that, and replace it. |
| Fix | After such a refusal, `replace` deletes in all of its remaining ranges each record that the backup lacks or has with a smaller value. It then retries for the lifetime of a snapshot plus `--timeout`. | The marker names the version of the base. A follower of 0.3.0 obeys it too. |
| Rejected | Always deleting first: one more pass over the backup for every restore. Admitting clients' deletions to a blocked range: the restored outcomes would be false. | |
| Cost | On full disks, reads find a replaced record absent for a while. | None. |
| Test | `tests/regression/restore_on_full_disks.py` | `test_marker_of_a_restore_retains_the_base_before_its_moment` |

**Wrong guess.** The deletions alone freed nothing for 60 s: each comparison left its snapshots to expire. `StoredRecordReader` now releases them, which takes one call for each partition. A first version released only unfinished scans, and still waited 60 s, because the cluster keeps a finished one too.

A backup that is larger than the disks still cannot be restored. Deletions outside the range continue, and the documented way to abandon a restore writes no record.
