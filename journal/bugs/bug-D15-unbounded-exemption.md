Model-written.

# A large batch commit turned the counter limit off

| | |
|---|---|
| Found by | A model that tested overload. |
| Symptom | At 170% load beside four batch clients, 0 of 15,195 counter transactions succeeded (`large-batch-disables-counter-limit`). |
| Cause | No queue counted as saturation while any node claimed the write turn, or had just lost a peer. The turn's holder waited in the counters' backlog, so neither ended. |
| Fix | Both exemptions share 2 s per backlog. The time is renewed only once the node's counters in progress fit its target, and it refuses none. |
| Tests | `LimitsCountersWhileALargeWriteWaitsInTheirBacklog` and `LimitsCountersWhileAPeerIsLostRepeatedly`: without the fix, 4,095 counters queued instead of at most 350. `AdmitsCountersBehindEachOfManyLargeWrites` guards the exemption. |
| Rerun | 217 tx/s of a capacity of 450, at a load average of 20. 862 of 15,195 transactions still timed out. |
| Cost | Counters may get busy replies when a failover or a large write keeps them queued for over 2 s. |
