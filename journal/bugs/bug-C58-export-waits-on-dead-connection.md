# One dead connection failed an export after 60 s

Model-written. Found by a model that tested the clients.

**How it showed.** A firewall lost its state during `twinstore export`, which never resent the page's request.

**Cause.** Probes on new connections succeeded, scans are not hedged, and nothing checked the request's own connection.

**Fix.** A request without a response after 500 ms gets TCP keepalive. Five consecutive unanswered retransmissions or probes fail it with `unknown`, and the dispatcher resends it.

**Tests.** `UnacknowledgedRequestFailsAndClosesIdleConnections`, `AcknowledgedRequestFailsBeforeItsTimeout`.

**Cost.** An admin call that cannot be resent has an unknown outcome after a network outage of about 7 s, even if its timeout is longer.
