# An outage of all nodes left no outage event

Model-written. Found by a model that tested monitoring.

**Symptom:** after every node was killed or paused for 15 s, `twinstore events` had no `COUNTERS_NOT_SERVED`.

**Cause:** without reports the service is unknown, and the incident recorder had no event for that state.

**Fix:** a period in which no node reports is a `COUNTERS_NOT_SERVED` incident. The controllers cannot tell it from a cut between them and all nodes, and the message says so.

**Test:** `IncidentRecorderTest.SilenceOfAllNodesIsAnOutage`.

**Cost:** none.
