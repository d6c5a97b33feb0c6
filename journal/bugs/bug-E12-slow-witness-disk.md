Model-written.

# Status reported readiness although the witness's disk was too slow to vote

- **Found** by a model that tested failover: with syncs of 1.2 s at the witness, a site loss elected no leader in 2 of 6 runs.
- **Cause:** a member counted as voting after a linearizable read, which needs no sync. A vote must be synced within the election timeout.
- **Fix:** the supervisor reads etcd's sync durations every second. After two samples above the election timeout, the member counts as not voting, gets no leadership, and `controller list` says why. While it is suspected, an empty entry every 5 s measures it again.
- **Rejected:** a longer election timeout, which delays every failover and only moves the limit.
- **Tests:** `SyncMonitorTest.*`, `ControllerTest.FailoverIsNotReadyWhileAControllerHasASlowDisk`, `MapStoreTest.EtcdReportsItsSyncs`.
- **Cost:** one request a second to each member. An idle cluster notices only at its next map revision.
