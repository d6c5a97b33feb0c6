# `keyspace add` makes a running `backup create` fail

Model-written. Found by a model that tested backup and restore. Line numbers are those of commit d791b1c.

**Promises:** R1 (fails only after 60 s busy, or if all snapshot holders restart), A16.

**Steps:** start `backup create` of all keys. Run `keyspace add scratch` while the backup pauses for 12 s (SIGSTOP, standing in for a busy cluster).

**Got:** exit 1, "the scan's snapshot has expired, or volume 13 has lost it"; volume 13 is the new keyspace's. **Expected:** exit 0.

**Repeats:** 3 of 3. Control (same pause, no keyspace): exit 0. With a pause of 3 s it survives, because the node keeps its cursor for 10 s.

**Cause:** `plan_scan` (`src/transaction/scan_request.cc:93,120-126`) derives a page token's volumes from the current map, so a new cursor asks volumes that never had the snapshot.

**Same mistake (by reading):** a change of node, a resumed backup, and `export` or any scan across keyspaces.

**Fix.** A page token names the snapshot's highest volume. Later pages omit higher ones, which belong to later keyspaces, and a node that lacks that volume answers `unavailable`; it used to omit the keyspace.

**Test.** `KeyspaceAddScanTest.OpenScanContinuesOnItsSnapshot`, paged and partitioned; both fail without the fix.

**Cost.** About 3 bytes per token.
