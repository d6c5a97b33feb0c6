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
| Remains | The refusal stays if the restore of 0.2.0 was interrupted, or changed no record, because then no version bounds its import of outcomes. |
