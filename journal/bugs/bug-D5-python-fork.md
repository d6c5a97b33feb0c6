# Forked Python processes read each other's replies

Model-written. Found by a model that tested the clients.

**How it showed.** `clients/python-fork-shares-connection`: 7 to 11 of 200 acknowledged commits were absent, and reads returned other records.

**Cause.** Children inherited an idle connection with its TLS state, so one could decrypt the reply to another's request.

**Fix.** Idle connections, locks and worker threads are kept per process id (`ProcessLocal`). `os.register_at_fork` was rejected, because a server that forks in C need not run it. Attempts run on threads that never exit: the finder saw a child hang in OpenSSL after 1 of 150 forks, probably on a lock that an exiting thread held.

**Tests.** `test_forked_child_opens_its_own_connection`. The new tests failed without the fix. The reproduction and its control each passed once afterwards.

**Cost.** A few `getpid` calls per attempt. A process keeps as many idle threads as it had concurrent attempts.

The hang was not reproduced, and has no test. A fork while another thread is inside OpenSSL remains unsafe, as in any threaded program.
