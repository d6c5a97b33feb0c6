# WA13: a node that lacks a new volume declares a valid feed token expired

Model-written. Found by a model-written tester, with five nodes cut off during a split or a keyspace's addition.

**Symptom.** They answered `aborted`, which makes a reader start a new feed and scan everything again. After the cut, all accepted the token.

**Cause.** A token records when it last gained a volume, and for a minute a node without that volume answers `unavailable`. The API's first check passed the default time 0, so that guard never applied. And only a split set the time.

**Fix.** The parameter has no default, and every new volume sets the time.

**Rejected.** A map revision in the token needs no clock. But after a rollback to a copy, the cluster's revision stays below the token's, and the reader would get `unavailable` indefinitely instead of `aborted`. The clock only chooses between two errors here, for a minute either way.

**After a minute.** A second tester showed that the same nodes answered `aborted` once the cut had lasted a minute. They had a whole commit log among them, so they confirmed each other's maps. That proves only that no unknown volume has served, while a token names a volume from its creation on.
A node now declares such a token expired only if the controllers' quorum lists no event after its map's revision. Otherwise it answers `unavailable`. The minute remains for the moment in which a controller lags too.

**Also rejected.** Withholding tokens until every commit log has the new map would stop all feeds while one log is down. A confirmation by all nodes would never come after a site's loss.

**Cost.** Without a quorum, a token with a lost volume gets `unavailable` instead of `aborted`.

**Test.** `ApiServiceTest.FeedTokenWithAVolumeThatTheMapLacksExpiresOnlyOnceTheControllersAgree`. It replaces the tester's script, which needed root and over two minutes.
