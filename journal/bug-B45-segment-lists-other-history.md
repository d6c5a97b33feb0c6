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
| Remains | By reading: the further page may skip the diverged volumes if others have changes. A discarded restore that began within the unsaved pages would then be missed. |
