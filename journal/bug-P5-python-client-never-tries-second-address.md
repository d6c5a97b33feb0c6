# Python client never tries second address

Model-written. Found by a model that tested the operator's tools. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/deployment/python-client-never-tries-second-address.py`. No fix has been merged.

**K1**. The promises do not mention dual-stack names explicitly.

Steps: each node's name has an IPv6 and an IPv4 address. IPv6 packets are dropped. IPv4 works, with a 4 ms round trip.

Got: all 12 commits of the Python client fail in 36 s. `twinstore put` succeeds under the same fault.
Expected: commits over IPv4.

Repeated: 1 of 1, so not yet repeated. Control (IPv6 connections are refused) passes, 1 of 1.

Cause, by reading: `connection_pool.py:85-87` gives the first address the call's whole timeout, and never demotes it, as `tls_stream.cc:149` does. The late IPv4 connection gets a timeout of 1 ms and is closed, as in `python-client-fails-with-one-dead-name-server`.

Not tested: the TypeScript client.
