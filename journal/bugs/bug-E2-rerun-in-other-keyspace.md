# A helper's rerun missed its earlier rounds

Model-written. Found by a model that tested the clients.

**How it showed.** `clients/helper-rerun-applies-twice`: `ID.1` failed in `north`, `ID.2` committed in `south`, and a rerun committed `ID.1` in `south`.

**Cause.** An outcome was stored only in the keyspaces that its round mutated, and those can change between rounds.

**Fix.** A commit with `resendMayChangeConditions` also stores its outcome in the keyspaces of its conditions, which are the same in every round. Looking up every keyspace from the client was rejected, because it races with an earlier attempt that is still in flight.

**Tests.** `RerunSkipsAFailedRoundThatMutatedAnotherKeyspace`, and its equivalent in `test_clients.py`. The new tests failed without the fix. The reproduction and its control each passed once afterwards.

**Cost.** One more lock and outcome for each keyspace that a helper reads and does not write; not measured. Rounds that 0.2.0 stored keep the old placement until they expire.
