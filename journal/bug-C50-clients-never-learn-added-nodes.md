# C50: clients never learn added nodes (open)

Model-written. Found by a model that tested the operator's tools.

**Symptom.** North's nodes were replaced as the runbook said, and South then lost power. North served, but running Python clients committed nothing, and `backup follow` stopped.

**Cause.** Only the C++ library learns URLs from `GetRoutes`, and only with `route_to_owners`, which the `twinstore` command turns off by default. The runbook said that all clients learn them.

**State.** Not fixed, and no change to the clients was attempted. The runbook now says to add each URL to every `client.json` and restart the clients before a node is drained. The tester's control, which lists the added URLs, passes.

**Test.** `tests/known_issues/known/clients_never_learn_added_nodes.py`, an expected failure.
