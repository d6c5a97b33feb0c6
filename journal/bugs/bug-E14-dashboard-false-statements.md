# The dashboard made false statements

Model-written. Found by a model that tested the dashboard. Each case has a test in `web/test/dashboard.test.js`; the events have tests in `IncidentRecorderTest`.

| Symptom | Cause | Fix |
|---|---|---|
| South was lost while North was catching up. The page said "south serves for both", and named North as lost. | The winner stays recorded, so no event arose, and the page took any site that was down for the loser. | The event `WINNER_DOWN`. The page checks the winner's own state. |
| A power loss of both sites looked like a site's loss of 1 s, or like nothing. | The event mentioned only a restart, and the page took the time of `WINNER_SET` for the start of the loss. | The event and the page say that the start is unknown. |
| A lost quorum with failing counters left only "a quorum again". | No event can be written without a quorum. | The event gives its period. Nodes report their latest run of failures, which becomes `COUNTERS_FAILED`. |
| Repair "needs the missing disks" during a drain or a link cut. | It was the text for every degraded volume without a running copy. | The page names disks only if a copy is missing and a disk is not up. |

**Cost:** the count in `COUNTERS_FAILED` omits nodes that have restarted, and runs of failures that ended over 60 s before the latest.
