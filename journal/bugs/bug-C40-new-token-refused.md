# A lagging node answered a new token with `unauthenticated`

Model-written. Found by a model that tested the clients.

**How it showed.** A node whose peer messages were delayed by 75 ms refused a token just after `token create`. No client fails over on that code.

**Cause.** A confirmation of the map from before the request sufficed. Also, `CreateToken` answered before any node had the new map, so nodes could confirm the old one for each other.

**Fix.** The node skips the body, confirms its map after the request arrived, and looks the token up again. It answers `unavailable` if it cannot confirm the map, or if the token has appeared. `CreateToken` answers once each commit log has a member with the new map, which prevents the confirmation of an older one.

**Tests.** `MapConfirmationTest`, `DeferredRefusalNeedsNoBufferSpace`.

**Cost.** The refusal of an unknown token and `CreateToken` each take one or two heartbeats longer. While no member of some commit log answers, `CreateToken` takes 2 s and then answers anyway. If those members are running but cut off together, they can still refuse the token.

**Expected failure.** `MapConfirmationTest.NodeCutOffWithACommitLogIsExpectedToRefuseANewToken`.
