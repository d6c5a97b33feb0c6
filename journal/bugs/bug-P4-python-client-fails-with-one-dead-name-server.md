# The Python client failed with one dead name server

Model-written. Found by a model that tested the operator's tools.

**How it showed.** With North and the first name server lost, all 15 commits in 45 s timed out.

**Cause.** Each new connection waited 5 s for a lookup, and the call had 3 s. TypeScript did the same.

**Fix.** Both clients resolve all names in the background at the start, connect to a name's last addresses at once, and repeat the lookup meanwhile.

**Tests.** `test_failover_needs_no_name_server`, and "a connection needs no name server once its name is known".

**Cost.** The first connection after a name has changed goes to its old address. A process that starts during the failure still waits for its first lookups.
