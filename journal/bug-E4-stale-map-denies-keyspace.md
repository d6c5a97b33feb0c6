# A lagging node denies a keyspace that holds acknowledged records (A1, G11, B7)

Model-written. Found by a model that tested recorded histories. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/history/stale-map-denies-keyspace.py`. No fix has been merged.

**Steps.** Pause a node. Add a keyspace, and commit an add to it. Send that node a Get, the resend and `GetTransaction`; resume it.

**Expected:** the record and the stored outcome, or `unavailable`. **Got:** `invalid_argument`, "unknown keyspace", for all three. That code is final. For the resend and the lookup it is also the code of a stored failed add, although the add committed.

**Repeats:** 2 of 2, and 5 calls in a fault history. The control (keyspace added before the pause) passes.

**Cause.** node/request_validation.cc:30 treats the node's own map as current, without a lease or a controller's confirmation.

**Same mistake, by reading:** transaction/scan_request.cc:85 and node/change_position.cc:42.
