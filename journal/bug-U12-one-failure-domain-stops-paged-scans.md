# With one failure domain left, a Scan of more than one page is refused as a write

Model-written. Found by a model that tested transactions and scans. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/transactions/one_failure_domain_stops_paged_scans.py`. No fix has been merged.

**Promise:** G3 ("reads work").

**Steps:** put 1,001 records under one tag. Fail three of the four disk groups, keeping that volume's owner. Get works. Scan the prefix with the default limit.

**Got:** `unavailable`: "volume 1 has one failure domain left, and a write needs two", at all three priorities.

**Expected:** a page of 1,000 records.

**Repeated:** 3 of 3. Control (two groups left): passes.

**Cause:** the first page is read from the owner, and then discarded for a replicated snapshot (`scan_coordinator.cc:274-277`). That needs two log entries (`snapshot_opener.cc:43`), and there is no fallback to the owner's snapshot.

**Same mistake (by reading):** partitioned scans (`scan_request.cc:107`), so the last copy cannot be exported or backed up. A Commit with conditions only is refused too (`commit_coordinator.cc:75`).
