# Python client fails with one dead name server

Model-written. Found by a model that tested the operator's tools. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/deployment/python-client-fails-with-one-dead-name-server.py`. No fix has been merged.

**B8**, **K1**, **F25**.

Steps: the client addresses are DNS names, with two name servers, default resolver options, no local DNS cache and a 4 ms round trip. North is killed together with the first name server. The second keeps answering.

Got: all 15 commits of a North office's Python client fail in 45 s with `deadline_exceeded`. `twinstore put` then succeeds on South.
Expected: a commit within 30 s.

Repeated: 1 of 1, so not yet repeated. Control (the first name server survives) passes in 0.7 s, 1 of 1.

Cause, by reading: `connection_pool.py:85-87` resolves the name for each new connection, and caches no address. The lookup takes 5 s, and the call has 3 s. The late connection then gets a socket timeout of 1 ms in `send_request`, and is closed instead of pooled, so no later call profits.

Not tested: the TypeScript client, and the C++ client with a name that it has not yet dialled.
