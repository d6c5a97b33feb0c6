# WA13: a node that lacks a new volume declares a valid feed token expired

Model-written. Found by a model-written tester, with five nodes cut off during a split or a keyspace's addition.

**Symptom.** They answered `aborted`, which makes a reader start a new feed and scan everything again. After the cut, all accepted the token.

**Cause.** A token records when it last gained a volume, and for a minute a node without that volume answers `unavailable`. The API's first check passed the default time 0, so that guard never applied. And only a split set the time.

**Fix.** The parameter has no default, and every new volume sets the time.

**Rejected.** A map revision in the token needs no clock. But after a rollback to a copy, the cluster's revision stays below the token's, and the reader would get `unavailable` indefinitely instead of `aborted`. The clock only chooses between two errors here, for a minute either way.

**Remains.** A second tester showed that the same nodes answer `aborted` again once the cut has lasted a minute (`tests/known_issues/long_cut_expires_feed_token.py`). The rule to establish: only a map that a controller has confirmed may declare a volume lost.

**Test.** `ApiServiceTest.FeedTokenWithAVolumeThatTheMapLacksExpiresOnlyAfterAMinute`.
