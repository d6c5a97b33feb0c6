Model-written.

# After a rollback, concurrent restores of the cluster's own backup refused a resend

| | |
|---|---|
| Found by | A model that read the code, and then showed it on real processes. |
| Symptom | A cluster had lost a commit, and restored two prefixes of its own backup at once. A resend got `failed_precondition`, although the restore that began first had brought its write back. |
| Cause | The restore that finds the outcome absent records its own `begin_version` as the latest time of the loss. Only a restore that began then or later counted as a repair. |
| Fix | A restore that began after the backup and was still running at that version counts too, unless `accept-loss` has since set its `precedes_accepted_loss`. A rollback needs no mark, because it discards a restore's entry together with its records. |
| Rejected | Recording the earliest unfinished restore's version: that restore may have written its records before an `accept-loss`, and a lost write would be confirmed. The version of the scan that found the absence has the same fault if its batch arrives after the loss. |
| Tests | `EarlierOfTwoRestoresRepairsARollbackUnlessALossFollows`, `RestoresOfOneBackupRefuseNoRestoredCommit`, `AcceptedLossMarksEarlierRestores`. |
| Cost | A field in `Restore`. After any later `accept-loss`, such a resend is refused again. |

## Two own backups that contain the commit

| | |
|---|---|
| Symptom | After a rollback, restoring the first backup and then the second got the commit's resend refused. |
| Cause | The recorded absence placed the loss anywhere after the first backup. |
| Fix | A backup within that interval that has the outcome without any absence moves the interval's start to its version. The outcome is then as if that backup had been restored first. Absences with one `begin_version` merge to the later start, and others stay separate. |
| Rejected | Dropping an absence that another includes, as before: narrowing the other would then forget a loss. |
| Tests | `SecondOwnBackupAfterARollbackConfirmsItsCommit`, `test_second_own_backup_confirms_its_commit`. `RandomRollbacksAndOwnBackupsConfirmNoLostWrite` checks safety. |
| Cost | The second restore rewrites those outcomes. |
