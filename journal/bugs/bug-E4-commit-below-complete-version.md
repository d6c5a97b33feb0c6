# A new keyspace's first commit is below completeVersion

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Promises:** N3.

**Steps:** The clock of the owner of a feed's only volume is 10 s ahead. Just after `completeVersion` advances, add a keyspace within the prefix and write to it.

**Got:** A commit version below that `completeVersion`. The change comes in a later page.

**Expected:** A higher version.

**Repeated:** 2 of 3 runs of up to 28 rounds, with default timing. Use `--slow-heartbeats` to test a fix. Control: exit 0.

**Cause:** `src/transaction/takeover_barrier.cc:24` raises a new owner's clock only to the commit logs' versions, not to closed timestamps (`src/node/change_server.cc:129`).

**Fix.** A feed whose prefix can gain a keyspace reports no `completeVersion` above the confirmation of the map that `bug-E4-stale-map-denies-keyspace.md` describes. A commit log answers a new owner with its clock, not with its highest commit, so a new volume starts above that confirmation.

**Test.** `KeyspaceAddTest.FirstCommitIsAboveEveryEarlierCompleteVersion` fails without the fix. No test covers the log's clock alone.

**Cost.** Such a feed's `completeVersion` trails by at least one heartbeat round trip.
