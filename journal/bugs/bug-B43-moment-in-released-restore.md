Model-written.

# A moment during a restore of 0.2.0 got valid resends refused

| | |
|---|---|
| Found by | A model that tested the fix of B37. |
| Symptom | 0.2.0 restored one prefix. After the upgrade, another prefix was restored to a moment during that restore. Resends to the first got `failed_precondition`. |
| Cause | An entry of 0.2.0 has no `outcomes_version`, so the moment counted as bringing a backup whose outcomes it still lacked. They were marked as lost. |
| Fix | A restore of 0.2.0 brings its backup from its `end_version` on. An earlier moment must then confirm nothing through that backup, so a delete during such a restore with `--existing keep` is uncertain. |
| Rejected | Ignoring an unfinished restore of 0.2.0: a later list may give it an `end_version` below the moment, and a discarded commit would be confirmed. |
| Tests | `MomentWithinARestoreOfAnEarlierReleaseMarksNoOutcome`, `MomentWithinARestoreOfAnEarlierReleaseConfirmsNoDiscardedDelete`, and `BackupBeforeTheLastCallOfAnEarlierReleaseBringsItsRestore` for the rejected variant. |
| Cost | The refusal of that delete's resend. |

## A restore of 0.2.0 that was interrupted, or changed no record

| | |
|---|---|
| Cause | No version bounds its import of outcomes, so the moment still counted as bringing its backup. |
| Fix | An outcome of another cluster is not marked for a nested backup if the list of restores has no other backup that can have brought it. A summary in the list disables that inference. |
| Test | `MomentWithinAnUnboundedRestoreOfAnEarlierReleaseMarksNoOutcome`. |
| Remains | The refusal stays if two backups from after the commit were restored. 0.2.0 did not record which had the outcome, and a rollback may lie between them. |
| Expected failure | `ConcurrentRestoreTest.UnboundedRestoreOfOneOfTwoBackupsIsExpectedToGetAResendRefused`. |
