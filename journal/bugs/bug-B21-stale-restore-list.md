Model-written.

# A backup or undo used the restore list of an isolated node

| | |
|---|---|
| Found by | A model that tested the operator's tools. |
| Symptom | A verified backup omitted a restore, so a new cluster acknowledged a resend whose write was absent. `undo` subtracted adds that a restore had reverted, and exited with 0. |
| Cause | Any node answered `ListRestores` from its own map, however old. |
| Fix | The node answers once the members of a commit log have confirmed its map, which needs no controller. A node without a recent confirmation answers `unavailable` at once, so the client asks another. |
| Tests | `ApiServiceTest.ListsRestoresOnlyFromAConfirmedMap` fails without the fix. |
| Cost | Each segment of a continuous backup, and each pass of an undo, waits for a round of heartbeats: 0.1 to 0.2 s. |
