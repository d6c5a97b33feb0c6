# A Python client had no addresses before its first call or after a fork

Model-written. Found by a model that tested the clients.

**How it showed.** With the name server down, both got `unavailable` for every node.

**Cause.** Names were resolved at the first connection, and each process started with an empty `Dialer`.

**Fix.** The constructor resolves the names, and a new connection repeats the lookups that failed. A child inherits the addresses; only the locks are per process.

**Tests.** `test_forked_child_uses_the_addresses_that_the_constructor_resolved`.

**Cost.** With host names, the constructor starts a thread and waits up to 250 ms for it, so that a fork right after it is unlikely to interrupt `getaddrinfo`.
