# `keyspace add` aborts every open scan whose range covers the new keyspace

Model-written. Found by a model that tested transactions and scans. Line numbers are those of commit d791b1c.

**Promises:** A16, A14.

**Steps:** on a healthy cluster, start two batch scans without a prefix: one paged past 10,000 records, and one partitioned. Run `keyspace add`. Request their next pages 2 s later, from another node.

**Got:** `aborted`: "the scan's snapshot has expired, or volume 57 has lost it". That volume is new.

**Expected:** the remaining records of the snapshot.

**Repeated:** 3 of 3. Control (no `keyspace add`): passes.

**Cause:** a page token does not name its volumes. `plan_scan` lists them again from the current map for every page (`scan_request.cc:93`). The new ones have no snapshot, so they answer `STATUS_MISSING` (`scan_cursor.cc:176`), and the coordinator releases the intact snapshot (`scan_coordinator.cc:331`).

**Same mistake (by reading):** `export` and `backup create` of all keyspaces use these scans.

**Fix.** A page token names the snapshot's highest volume. Later pages omit higher ones, which belong to later keyspaces, and a node that lacks that volume answers `unavailable`; it used to omit the keyspace.

**Test.** `KeyspaceAddScanTest.OpenScanContinuesOnItsSnapshot`, paged and partitioned; both fail without the fix.

**Cost.** About 3 bytes per token.
