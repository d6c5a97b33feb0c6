# A C++ child that was forked during a lookup never resolved that name

Model-written. Found by a model that tested the clients.

**How it showed.** By reading; the test reproduces it.

**Cause.** The child inherited `is_looking_up`, and possibly a held mutex, without the lookup's thread.

**Fix.** `HostCache` has fork handlers. The child keeps the addresses and repeats unfinished lookups.

**Tests.** `ChildForkedDuringALookupResolvesTheName`.

**Cost.** A fork waits up to 50 ms for a lookup that has just started.
