# A lagging node answered a new token with `unauthenticated`

Model-written. Found by a model that tested the clients.

**How it showed.** A node whose peer messages were delayed by 75 ms refused a token just after `token create`. No client fails over on that code.

**Cause.** A confirmation of the map from before the request sufficed. Also, `CreateToken` answered before any node had the new map, so nodes could confirm the old one for each other.

**First fix.** The node confirmed its map with its peers after the request arrived, and `CreateToken` waited until each commit log had a member with the new map.
That wait ends after 2 s, so nodes that were cut off together with a commit log still confirmed the old map for each other.

**Fix.** Only the controllers know whether a token exists. The node skips the body, asks the active controller whether any event follows its map, and looks the token up again. It answers `unavailable` without that confirmation, or if the token has appeared.
A node has one such call pending, and later requests share the next, so a flood of wrong tokens cannot displace an operator's calls. `CreateToken` still waits, so that the token's first requests succeed.

**Rejected.** Failing `CreateToken` when its wait fails. Some nodes would still refuse a token that others accept.

**Cost.** While a node reaches no active controller, a wrong or revoked token gets `unavailable` after up to 2 s, with a message that names the token as the cause. Those requests do not count as denied.

**Tests.** `MapConfirmationTest`, `UnknownTokensShareOneLaterCallToTheControllers`, `DeferredRefusalNeedsNoBufferSpace`.
