Model-written.

# A paused restore continued after the map had summarized restores

| | |
|---|---|
| Found by | A model that read the restore's code. Shown in the simulator and the model, not on real processes. |
| Symptom | A restore that was paused for over a day overwrote the records of a later one. |
| Cause | Once it was summarized, its batches looked like an application's commits, and its second `BeginRestore` recorded it again. If only the later one was summarized, it counted as the latest again. |
| Fix | The command's restore ids end with a checksum. A batch or a second `BeginRestore` with such an id is refused unless the map lists the restore. A batch is also refused for a key within a summary that ends after its restore began. |
| Rejected | Refusing every unknown id that starts with `restore-`: applications may use that prefix. |
| Tests | `RestoreThatTheMapHasDroppedCannotContinue`, `SummarizedRestoreStillReplacesAPausedOne`. |
| Cost | A summary has one range for all its restores. A restore that is still running when a concurrent one of other keys is summarized may exit with 3, and continues when it is run again. |
