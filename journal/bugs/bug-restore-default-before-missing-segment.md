Model-written.

# A restore without `--at` chose an older moment after a missing segment

| | |
|---|---|
| Found by | A model that tested the operator's tools. |
| Symptom | It printed a warning and restored the moment before the gap. |
| Cause | Only a damaged segment after the last timeline was an error. |
| Fix | It fails, and names the moment to pass as `--at`. |
| Test | `MissingSegmentDoesNotMakeAnOlderMomentTheDefault` and `MissingSegmentOfALaterFeedDoesNotMakeAnOlderMomentTheDefault`. The first version of the fix checked only the next segment, and fails the latter. |
| Cost | One more listing for each restore. |
