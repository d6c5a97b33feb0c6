# C69: a change feed waited on the losing site of a link cut

Model-written. Found by a model that tested the clients. Fixed.

**Shown.** With `home_site` at the loser, `twinstore changes` needed 44.8 s to start. With 300 volumes, `--until-now` needed 56.8 s for a backlog that takes 1.2 s at the winner.

**Cause.** `ChangeCoordinator` had no isolation check. An opening page repeated its reads until the deadline. A later page waited 1 s for each unreachable copy, 128 volumes at a time.

**Fix.** While the node's map has been unconfirmed for 1 s, a page skips the copies on unreachable nodes, and an opening page fails with `unavailable` at its first failed read. Every client fails over on that error. The two cases now take 0.1 s and 2.1 s.

**Rejected.** Refusing every page on such a node: it can still serve the changes of the copies that it reaches.

**Cost.** None without a fault. The C++ client still sends each page to its home site first. A scan may wait 1 s there, and a new base of `backup follow` took 23 s, against 9 s at the winner.

**Test.** `ChangeFeedExpiryTest.ClientLeavesTheLoserOfALinkCutWithinASecond`.
