Model-written.

# An expired feed's last segment listed the restores of another history

| | |
|---|---|
| Found by | A model that tested the operator's tools. |
| Symptom | After `controller recover` and a restore of the newest moment, a reverted commit's resend was confirmed without its write. |
| Cause | The follower closed the expired feed with a segment that listed the recovered cluster's restores. |
| Fix | It discards the unsaved pages of an expired feed. It reads a further page after listing the restores, which validates the token, and ends the feed if the list has lost a restore. |
| Rejected | Saving those pages with the previous list, which lacks a restore that began within them. |
| Test | `test_expired_feed_keeps_the_restores_of_its_history`. |
| Cost | An expired feed loses about 2 s or 16 MiB of changes that were never reported as restorable. |

## The further page skipped a volume

| | |
|---|---|
| Found by | A model that read the code. Shown against a stub server, not on a cluster. |
| Cause | A page succeeds although a volume is unavailable, or is left for the next page. If only such volumes had diverged, the segment got the other history's restores. A rollback of all volumes to before the restore is not enough, because each volume logs the feed's closed timestamps, and so diverges. |
| Fix | A segment takes a list, and the `complete_version` from before that list, only once every volume has answered since. Until then it keeps those of the previous segment, and still saves its changes. |
| Rejected | Reading on until one page has all volumes: that never ends while a follower catches up. Looking for a restore's transaction ids in the changes: its writes of outcomes have none. |
| Tests | `BackupFollowerTest.Moment*`. |
| Cost | While pages are full, the restorable moment lags by a further segment or 2 s. While a volume is unavailable, the last 2 s before its failure may not be restorable. |
