# P30: an isolated site listed outdated tokens

Model-written. Found by a model that tested the operator's tools.

**Symptom.** With one site isolated, 5 of 12 runs of `token list` showed a revoked token and omitted a valid one, with exit code 0.

**Cause.** A controller without a quorum answered `ListTokens` from its own map. Unlike those of `GetStatus` and `ListEvents`, the reply has no `is_map_unconfirmed`.

**Fix.** Each call waits for a quorum read that starts after its arrival. If that fails, the controller answers `unavailable`, and its node returns that after 2 s, so the client tries the other site. A flag in the reply would not have protected existing callers. Cost: `token list` takes one etcd read longer, and fails while no quorum exists.

**Test.** `ServiceStatusTest.IsolatedSiteDoesNotListOutdatedTokens` and `ControllersListNoTokensJustAfterTheirIsolation`.

**Failed attempt.** The first fix relied on the latest periodic confirmation. A model that tested it saw revoked tokens from 1.0 to 1.7 s after the active controller's isolation. A confirmation counts for 2.5 s, which is longer than an election.
