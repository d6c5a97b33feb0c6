# The C++ client discarded dead idle connections one at a time

Model-written. Found by a model that tested the clients.

**How it showed.** After a firewall lost its state, commits failed for over 40 s. Failover to a site that had lost power minutes earlier took over 30 s.

**Cause.** Requests and probes took an idle connection if there was one, and a failure closed only that connection.

**Fix.** A request's connection closes the origin's older idle connections if it breaks, has two consecutive unanswered TCP packets, or gets no late response from a silent origin. A timeout alone does not, because handshakes would add to an overload.

**Tests.** `UnacknowledgedRequestFailsAndClosesIdleConnections`, `BrokenConnectionClosesIdleConnections`, `SlowResponseClosesNoConnection`.

**Cost.** New handshakes after a network outage of a second or more.

**Expected failure.** `DeadConnectionTest.FirstRequestIsExpectedToTimeOut`.

**Rejected without a trial.** Failing a request after two unanswered packets would leave the first call time for a resend. But a link that an upload saturates causes the same retransmissions, and a new handshake there takes longer than the delayed response. The HTTP client cannot resend by itself, because a missing acknowledgement does not prove that an admin call did not arrive.
