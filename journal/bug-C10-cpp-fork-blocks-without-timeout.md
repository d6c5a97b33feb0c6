# A `BlockingClient` call in a forked child ignores its timeout

Model-written. Found by a model that tested the clients. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/applications/cpp-fork-blocks-without-timeout.py`. No fix has been merged.

**Promise:** K1. This confirms a lead.

**Steps:** create a client, fork, and commit in the child. Set `TWINSTORE_PREFIX` as for `cpp-callback-exception-aborts`.

**Expected:** a result or an error within 3 s. No document mentions forks.

**Got:** still blocked after 15 s.

**Repeats:** 2 of 2. Control (the child creates its own client): commits.

**Cause:** the child has no event loop thread, and `wait_for_call` in `src/client/blocking_client.h` waits without a deadline or a check of the process id.
