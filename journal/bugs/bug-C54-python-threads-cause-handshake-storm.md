# A Python client that 300 threads shared timed out on an idle cluster

Model-written. Found by a model that tested the clients.

**How it showed.** Fewer than 100 of 3,000 commits succeeded.

**Cause.** The fix of C15 ran every call of OpenSSL under one lock, whose holder also had to regain the GIL. Handshakes delayed all calls beyond the hedge delay, and each hedge needed another handshake.

**Fix.** `ForkLock` has a lock per thread. Only a fork acquires them all.

**Tests.** `test_threads_call_openssl_concurrently`. `test_fork_waits_for_a_call_of_openssl` still covers C15.

**Cost.** A fork acquires one lock for each worker thread.
