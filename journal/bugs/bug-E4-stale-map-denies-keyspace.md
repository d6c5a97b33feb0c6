# A lagging node denies a keyspace that holds acknowledged records (A1, G11, B7)

Model-written. Found by a model that tested recorded histories. Line numbers are those of commit d791b1c.

**Steps.** Pause a node. Add a keyspace, and commit an add to it. Send that node a Get, the resend and `GetTransaction`; resume it.

**Expected:** the record and the stored outcome, or `unavailable`. **Got:** `invalid_argument`, "unknown keyspace", for all three. That code is final. For the resend and the lookup it is also the code of a stored failed add, although the add committed.

**Repeats:** 2 of 2, and 5 calls in a fault history. The control (keyspace added before the pause) passes.

**Cause.** node/request_validation.cc:30 treats the node's own map as current, without a lease or a controller's confirmation.

**Same mistake, by reading:** transaction/scan_request.cc:85 and node/change_position.cc:42.

**Fix.** Rule L16. Heartbeats echo the receiver's timestamp. Once every member of one commit log has echoed timestamp T without a later map, no keyspace that the node lacks had a commit before T:
a new volume serves only after every log's owner has the map that created it, and a log changes its owner only after one of its members has a later map (`LeaseTable::get_map_confirmation`).
An error that rests on the map (`make_map_error`) is sent only after such a confirmation and a second validation; without one the answer is `unavailable`.
An unknown token is refused from the headers, which cannot wait, so it gets `unavailable` if the last confirmation is older than a lease. A token that is younger than one heartbeat can still be refused by another node.

**Options not taken.** Asking a controller fails whenever the quorum is away. A no-op in a commit log fails while writes do. Neither was built.

**Tests.** `KeyspaceAddTest.NodeWithAnOldMapDeniesNoCommittedRecord` and `UnknownKeyspaceIsInvalidOnlyOnANodeThatConfirmsItsMap`; both fail without the fix. The token's case has no test.
`MetricsTest` checked a wrong token after it had killed a site and all controllers, where the answer is now 503; it checks it before those faults.

**Cost.** An unknown keyspace is reported after up to two heartbeat intervals (0.2 s). A heartbeat grows by 10 bytes.
