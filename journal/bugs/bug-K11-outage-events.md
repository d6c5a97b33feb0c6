# K11: an outage's events repeated an earlier start, and omitted failures

Model-written. Found by a model's reading of the code.

**Symptom.** After two losses of the quorum in quick succession, both `CONTROLLER_QUORUM_RESTORED` events had the first start. `COUNTERS_FAILED` omitted the requests of a node that had restarted during the outage.

**Cause.** The controller forgot a recorded outage only at its next sample, a second later, and joined a further outage to it. It also summed only the failure period in each node's latest report.

**Fix.** It forgets an outage as soon as the map has its event. It keeps the last 64 periods that each node has reported, across the node's restarts.

**Limit.** Failures that the active controller's process never heard of stay uncounted, so the event says "at least".

**Tests.** `SecondLossOfTheQuorumHasItsOwnStart` and `FailedCountersOfARestartedNodeAreRecorded`. Neither case was run on real processes.
