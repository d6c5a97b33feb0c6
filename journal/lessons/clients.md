# Lessons: clients

Model-written, from the linked entries.

1. **Tell silence from slowness with a probe.** Resending every slow call doubles the load when the survivor is overloaded. Charging a retry budget fails too: at 1,000 calls a second, 300 ms of detection strands 300 calls, against a budget of 20.
   A cut-off site answers probes, so one hedge remains. [Source](../decisions/client-failover.md#options)
2. **No error code proves that nothing was applied.** Connect libraries report a broken connection, and a proxy's 502 to 504, as `unavailable`. Only the node's own header proves it, [or a request that was held back](../decisions/client-retry-policy.md#the-policy)
   until its connection was ready. [Source](../decisions/client-failover.md#a-refusal-that-only-a-node-can-send)
3. **A busy reply does not settle an earlier attempt.** An import stopped 7 s after a site failure: its connection broke, the survivor was busy, and the budget was empty. A write with an unknown outcome is now resent until its timeout.
   [Source](../decisions/client-failover.md#a-busy-reply-after-an-unknown-outcome)
4. **Moving to the next URL collects all clients on one node.** After a rolling restart of six nodes, one admitted 100% of 48 clients' requests, under `HEALTH_OK`. With a random ranking per client,
   a failed node's clients scatter, and exactly those return. [Source](../decisions/client-node-ranking.md#spreading)
5. **Test one policy with one harness.** About ten bug fixes had given two clients rules of their own, each tested with mocks of its internals. One harness that owns the clock and the network runs all scenarios in 4 to 13 s a client.
   It also found a wrong error in the C++ client. [Source](../decisions/client-retry-policy.md#conformance)
6. **Handle ready replies before starting new calls.** A saturated event loop started arrivals from a timer, and read replies after their timeouts. At twice its capacity of 20,000 calls, 2,086 completed. A queue in order of arrival gave 6,061,
   and newest first at least 19,000. [Source](../decisions/generator-collapse.md#the-change)
7. **Let handshakes outlive requests.** A client dialled one connection per waiting request, and aborted its handshake at the request's timeout. Drills lost all throughput for 12 to 19 s, with requests that were never sent.
   [Source](../decisions/lab.md#what-went-wrong)
8. **Derive argument checks from the declarations.** From JavaScript, `scan("north/{c2}/")` returned every record, because protobuf ignores unknown fields and an empty prefix matches all. An earlier patch had covered `get` alone.
   [Source](../decisions/client-argument-types.md)
9. **A cache must not change an answer.** A cache of the last 1,024 ids gave a rerun one result in the same process and another after a restart, so applications had to handle both anyway.
   [Source](../decisions/client-transaction-names.md#choices)
