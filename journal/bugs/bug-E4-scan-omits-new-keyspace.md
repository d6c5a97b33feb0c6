# A scan shows half of a transaction while a keyspace is added (G14)

Model-written. Found by a model that tested recorded histories. Line numbers are those of commit d791b1c.

**Steps.** No fault. Clients scan all keys. Add a keyspace, and commit transfers from `north/account` to an account in it.

**Expected:** every scan totals 0. **Got:** complete, successful scans with only the debit, such as `{'north/account': -3}`.

**Repeats:** 3 of 3 (5 to 9 wrong scans of about 230 each), and once in a fault history, where a paused node delayed the pin. The control (keyspaces added first) passes, 0 of 210.

**Cause.** The volume list is fixed on arrival, from that node's map (transaction/scan_coordinator.cc:28, scan_request.cc:93). The snapshot's timestamp is chosen later, after the queue and the pins, and nothing checks that the range gained a keyspace meanwhile. The feed has such a check (`required_revision` in `ChangeServer::send_reply`).

**Same mistake, by reading:** partitioned scans (A14) use the same plan, and so do export and backup; `replace_snapshot` reuses the old list; a node with a lagging map omits the keyspace.

**Fix.** A scan whose range is not within one existing keyspace waits, after its snapshot has opened, for the confirmation of the map that `bug-E4-stale-map-denies-keyspace.md` describes. If the range has gained volumes, it starts again with them.

**Test.** `KeyspaceAddScanTest.ScanHoldsBothWritesOfATransactionWithANewKeyspace`, paged and partitioned; both fail without the fix.

**Cost.** The first reply of such a scan takes 0.1 to 0.2 s longer, and is `unavailable` while every commit log has a silent member. Two tests of `WallClockTest` that expect a staleness to within 100 ms now scan one keyspace, with the same limits.
