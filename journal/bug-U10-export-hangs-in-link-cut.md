# An export in progress never fails over in a link cut, and loses its snapshot

Model-written. Found by a model that tested the clients. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/clients/export-hangs-in-link-cut.py`. No fix has been merged.

**Promises:** A16 (replicated snapshots survive failover), K1.

**Steps:** start `twinstore export state/` (100,000 records) with home site South. Cut the link after page one; North wins. Heal after 70 s.

**Expected:** it continues through North, as Python's `scan` does.

**Got:** "the cluster is busy; waiting after 10000 records" for the whole cut; then exit 1, "the scan's snapshot has expired".

**Repeats:** 2 of 2; the wait also in two other runs, one with a one-way cut. Control (home site North): complete in 0.6 s. An export started after the cut works.

**Cause:** for a later page, a cut-off node waits until the deadline (60 s, the snapshot's whole lease), and answers busy, not `unavailable` (`src/transaction/scan_coordinator.cc:389-390`). The C++ client does not hedge scans (`src/client/client.cc:63`), and repeats busy pages on the same node without limit (`blocking_client.cc:83-87`).

**Elsewhere (not run):** other callers of `scan_bulk_page` and `BlockingClient::scan`.
