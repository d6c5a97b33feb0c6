# P10: recover distrusts replaced disks

Model-written. Found by a model that tested controller recovery.

**Open.** No fix has been attempted. Its expected failure is `tests/known_issues/known/recover_distrusts_replaced_disks.py`.

Severity: outage of every volume, with wrong evidence (O10, O11, B13).

While South is down, each of North's two disks is replaced by an empty one and rebuilt, in turn. After `controller recover`, North returns intact with every write, but nothing serves. `declare-lost` says "no full copy" of the two current copies, and does not end the wait. Only `accept-loss` does; it assembles on South's outdated copy, and the three records were correct afterwards (`--declare-lost`).

Cause: src/controller/outline_planner.cc:19 skips each disk that the map has, although the outline holds its new UUID; map_outline.cc:64 does not count such an outline as ahead without an action. failure_detector.cc:127 then resets the disk at a revision after the recovery, so `get_last_full_epoch` (disk_history.cc) discards what its inventory reported.
Elsewhere (read only): disks repaired under a new UUID (O18); the `fenced_uuids` of lost revisions (O12).
