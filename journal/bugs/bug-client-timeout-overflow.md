# A timeout of `Duration::max()` overflowed the C++ client's deadline

Model-written. Found by a model that tested the clients.

**How it showed.** Suspected by reading; the call then got 1 ms and no retry.

**Cause.** The client added the timeout to the current time.

**Fix.** A timeout counts as at most 100 days.

**Tests.** `LongestTimeoutDoesNotOverflow`.

**Cost.** None.
