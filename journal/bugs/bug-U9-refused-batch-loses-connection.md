# Large batch commits timed out silently on an overloaded node

Model-written. Found by a model that tested overload.

**How it showed.** 12 of 12 commits of 500 KB ended with the client's own timeout.

**Cause.** The node closed the connection when it refused a body over 256 KiB, and deferred the retry's handshake behind the counters'.

**Fix.** After a busy refusal by admission, it skips a body of any allowed size and keeps the connection. The Python client no longer reports an unknown outcome for a hedge that was still waiting for its connection at the deadline.

**Tests.** `BusyReplyToALargeBodyKeepsTheConnection` and `test_commit_that_never_got_a_connection_applied_nothing`.

**Cost.** The node decrypts the refused body, and replies only after it.

**Low goodput.** Runs in which almost no counter succeeds also occur with 0.2.0 on a loaded host. The generator's threads are then always running or runnable, and it gets almost no busy replies.
