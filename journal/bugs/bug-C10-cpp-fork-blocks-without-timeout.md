# A `BlockingClient` call in a forked child blocked forever

Model-written. Found by a model that tested the clients.

**How it showed.** The call ignored its timeout.

**Cause.** The child has no event loop thread.

**Fix.** Calls in another process fail at once, with an error that says to create a client. The destructor leaves the parent's sockets alone.

**Tests.** `CallInAForkedChildFails`.

**Cost.** One `getpid()` per call.
