Model-written.

# One node of the winner kept the other site out

- **Found** by a model that tested failover: South stayed down after an outage, for as long as one North node had no route to it.
- **Cause:** with a recorded winner, every cut between the sites counted as a link cut.
- **Fix:** the winner's nodes are evicted like any others, unless that takes a last current copy or most of the site. To let a site return that way, no cut may have begun or ended for 3 s: a link heals connection by connection, and the last node to reconnect would otherwise be evicted.
- **Tests:** `ControllerTest.NodeOfTheWinnerDoesNotKeepOutTheOtherSite` and `NodeOfTheWinnerStaysWhileTheLinkHealsConnectionByConnection`.
- **Cost:** none known.
