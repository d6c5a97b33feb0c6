# An interrupted `commit` did not print its transaction id

Model-written. Found by a model that tested the clients.

**How it showed.** After SIGINT the transaction committed, and the rerun applied it again under a new id. A `put` into a closed pipe committed and exited with 141.

**Cause.** `commit`, `put` and `delete` had no signal handler, and no command handled SIGPIPE.

**Fix.** They print the id and exit with 3 after a signal or an output error. SIGPIPE gives exit code 3 in every command but `get`, `scan`, `export` and `changes`.

**Tests.** `test_terminated_commit_names_its_transaction_id`, `test_closed_pipe_exits_with_3_and_names_the_transaction_id`.

**Cost.** None.
