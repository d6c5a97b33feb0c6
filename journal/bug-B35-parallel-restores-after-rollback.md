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
| Remains | Two backups contain a commit that a rollback then discards. Restoring the first and then the second gets its resend refused, because the recorded absence places the loss anywhere after the first backup. |
| Expected failure | `ConcurrentRestoreTest.SecondOwnBackupAfterARollbackIsExpectedToGetAResendRefused`. |
