# A Python child that was forked during a TLS handshake could never connect

Model-written. Found by a model that tested the clients.

**How it showed.** About 1 in 300 children of a threaded program hung in every handshake.

**Cause.** `ssl` releases the GIL, so a fork could copy a held global lock of OpenSSL. The lock was inferred, not identified.

**Fix.** Sockets are non-blocking, each call of OpenSSL holds one lock, and `os.fork` takes that lock first.

**Tests.** `test_fork_waits_for_a_call_of_openssl`.

**Cost.** The single lock caused C54, whose fix replaced it. Other libraries' use of OpenSSL, and forks outside Python, are not covered.

**No fix in this library for the remainder.** A program without Twinstore, whose threads create TLS contexts while it forks, hung in 1 of 300 children at their first `ClientHello` (OpenSSL 3.0.19). The lock belongs to the process's one `libcrypto`, which the `ssl` module must use.
The client cannot make a foreign thread take its fork lock, and the child can neither release the lock nor initialize OpenSSL again. Calls of an inherited client fail at their timeout, because the handshake runs on a worker. `tests/known_issues/python_fork_inside_foreign_openssl.py` shows it: child 269 failed, and none of 2,115 without the other threads.
