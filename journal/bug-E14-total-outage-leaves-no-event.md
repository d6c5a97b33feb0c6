# An outage of all nodes leaves no outage event

Model-written. Found by a model that tested monitoring. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/monitoring/total_outage_leaves_no_event.py`. No fix has been merged.

**Promise:** M13 (outages of about 3 s are events). Minor: the webhook does post `CLUSTER_UNREACHABLE`.

**Steps:** kill every node for 15 s, or pause them (`--pause`). The controllers keep their quorum. Bring the nodes back, and run `twinstore events`.

**Got:** after a pause, no event at all. After a kill, no `COUNTERS_NOT_SERVED`; `DISKS_DOWN` and `DISKS_UP` both carry the time of the restart, so the outage appears to have lasted under a second.
**Expected:** `COUNTERS_NOT_SERVED` at its start.

**Repeats:** 3 of 3 with each fault. Control (one node left running): recorded.

**Cause:** without reports every volume's service is unknown (`counter_service.cc:22-27`), and no disk is marked down (`failure_detector.cc:95`). `kIncidentKinds` (`incident_recorder.cc:26`) has no kind for that state.
