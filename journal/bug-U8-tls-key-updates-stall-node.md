# One connection without a token takes a node off the commit path

Model-written. Found by a model that tested tokens and input limits. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/guards/tls-key-updates-stall-node.py`. No fix has been merged.

**Promises:** security (no token is needed); F5 (a healthy node is marked slow). `tls_stream.cc:25` says that one connection cannot delay the others.

**Steps:** open one TLS 1.3 connection to a node's client port, and send 150,000 valid KeyUpdate messages (4 MB).

**Got:** `NODES_SLOW`: the node is "taken off the commit path". Counter commits take up to 0.56 s; none failed.
**Expected:** the connection is closed or throttled, and the node stays in service.

**Repeats:** 3 of 3. Control (as many one-byte data records, which get 431): no event, at most 0.10 s.

**Cause:** the budget per turn is 256 KiB of ciphertext (`tls_stream.cc:26,202,252`), which assumes that cost follows bytes. One `SSL_read` handles about 9,700 KeyUpdates of 27 bytes, each with a key derivation, on the event loop. Nothing counts them.
