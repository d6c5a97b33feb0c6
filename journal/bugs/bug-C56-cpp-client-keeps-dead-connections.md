# The C++ client discarded dead idle connections one at a time

Model-written. Found by a model that tested the clients.

**How it showed.** After a firewall lost its state, commits failed for over 40 s. Failover to a site that had lost power minutes earlier took over 30 s.

**Cause.** Requests and probes took an idle connection if there was one, and a failure closed only that connection.

**Fix.** A request's connection closes the origin's older idle connections if it breaks, has two consecutive unanswered TCP packets, or gets no late response from a silent origin. A timeout alone does not, because handshakes would add to an overload.

**Tests.** `UnacknowledgedRequestFailsAndClosesIdleConnections`, `BrokenConnectionClosesIdleConnections`, `SlowResponseClosesNoConnection`.

**Cost.** New handshakes after a network outage of a second or more.

**What remained.** The first call still timed out, in all four clients, because its hedges took other dead connections.

**Rejected without a trial.** Failing a request after two unanswered packets would leave the first call time for a resend. But a link that an upload saturates causes the same retransmissions, and a new handshake there takes longer than the delayed response. The HTTP client cannot resend by itself, because a missing acknowledgement does not prove that an admin call did not arrive.

**Second fix, in C++.** A request of which nothing is acknowledged after two retransmissions starts a dial. If that handshake ends first, the link works and the old connection is dead, so the attempt fails and the call resends it. That answers the objection above. By its timers, detection takes 0.6 to 1.6 s.

**In the other three,** which cannot see retransmissions: if the nodes of two attempts in flight have answered their probes, the third attempt first closes the connections that were idle throughout the call. It starts after about 0.9 s, and costs a retry token as before. A failover from silent nodes still uses idle connections.

**Tests.** `NewConnectionProvesAnUnacknowledgedOneDead`, and the conformance test `test_first_call_after_a_firewall_loses_its_state_succeeds`. It fails for the former C++ and Java clients, and for TypeScript's new pool without the rule. The former Python and TypeScript clients pass it, because they discard the connections that its set-up opens.

**Cost.** After an outage of the network of about a second, C++ may report an admin change as unknown that would have got its reply. A call with a timeout under 1 to 2 s still fails once, and so can one without a retry token.
