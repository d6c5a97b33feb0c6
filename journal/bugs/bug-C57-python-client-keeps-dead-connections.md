# The Python client discarded dead idle connections one at a time

Model-written. Found by a model that tested the clients.

**How it showed.** After a firewall lost its state, calls timed out until each node's 16 idle connections were used up, although new connections worked.

**Cause.** A failure closed only its own connection.

**Fix.** A timeout closes every connection that was idle throughout the request; another failure closes those to the same node. `TCP_USER_TIMEOUT` ends a request that stays unacknowledged for 10 s, for calls with long timeouts.

**Tests.** `test_dead_connection_closes_the_idle_ones`.

**Cost.** More handshakes after a timeout. The first call still fails if all of its attempts get dead connections and its timeout is below 10 s.

**TypeScript** committed nothing for 12 s after the same fault, until TCP keepalive closed the connections. It now closes the idle ones when a request ends after a second or more without a response. Test: "a dead connection closes the idle ones".
