# OT16: after a site's loss, a busy TypeScript client never committed again

Model-written. Found by a model-written tester; 0.3.0 has the same code.

**Symptom.** One process ran 300 transactions a second, and North was paused. From 30 to 45 s later, 0 of 3,993 committed, while another client had no failure. The process had over 2,000 sockets and a full core.

**Cause.** Node's `Agent` starts a handshake for every request that finds no idle connection, and an attempt that had ended destroyed its new connection. The handshakes delayed the event loop, so healthy nodes looked silent, and each call added attempts.

**Fix.** The client has its own pool, with the rules of the C++ client: at most four dials to a node at once, a dial belongs to no request, and the newest request gets the next connection. All connections share one TLS context.

**Failed attempt.** The tester tried `maxSockets: 32`, and 0 of 4,816 committed. The agent's queue is in order of arrival, and an expired request still destroys its socket.

**Cost.** A burst on a new client waits for connections, which grow by four for each handshake's duration.

**Test.** "requests share the dials and the connections of a node".

**Result.** The tester's script committed all of about 4,800 transactions in three of three runs, against 0 of 1,839 before.

**The other clients.** Python and Java had no bound on dials either, and now have [the same pool](../decisions/client-connection-pools.md), which has the measurements.

**Conformance.** `test_calls_share_a_few_dials` and `test_dial_outlasts_its_call_and_serves_a_later_one` count handshakes at a relay. Each fails for the former Python, TypeScript and Java clients, and passes for C++.
