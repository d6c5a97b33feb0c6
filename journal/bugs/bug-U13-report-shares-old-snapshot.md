# A report shares a snapshot that is older than its timeout plus 1 s

Model-written. Found by a model that tested transactions and scans. Line numbers are those of commit d791b1c.

**Promise:** A13.

**Steps:** hang all disks for 8 s while a paged report with a 30 s timeout opens its snapshot. When it returns, start another report with a 1 s timeout on the same node.

**Got:** `stalenessMs` 8112. The script checks only the reported age.

**Expected:** at most 2,000.

**Repeated:** 3 of 3. Control (no hang): passes.

**Cause:** the sharing period counts from the end of the opening (`scan_coordinator.cc:217-218`), and `share_recent_snapshot` (`:129`) does not compare `start_time` with the new request's timeout.

**Fix.** The sharing period counts from the start of the opening.

**Test.** `PartitionedScanTest.ReportSharesNoSnapshotThatOpenedSlowly` fails without it. **Cost:** a snapshot that took over 1 s to open is not shared.
