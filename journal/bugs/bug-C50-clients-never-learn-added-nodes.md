# C50: clients never learned added nodes

Model-written. Found by a model that tested the operator's tools.

**Symptom.** North's nodes were replaced as the runbook said, and South then lost power. North served, but running Python clients committed nothing, and `backup follow` stopped.

**Cause.** Only the C++ library learned URLs from `GetRoutes`, and only with `route_to_owners`, which the `twinstore` command turned off by default. The runbook said that all clients learn them.

**Fix.** Python and TypeScript fetch the routes after a successful call, at most every 10 s. They add a node only once it has answered, because they try a site's nodes in turn, and unreachable ones would delay failover. `changes`, `backup follow`, `alert` and `status --watch` fetch routes too. A command passes what it has learned to its later clients, since `alert` and base backups create new ones.

**Tests.** `test_clients_fail_over_to_unlisted_nodes` and `test_reconnect_uses_discovered_nodes`.

**Cost.** One request per active client every 10 s, and one for each unlisted node that has not answered. Learned URLs are not stored, so a client that starts still needs a working node in its file.
