# Abandoned first pages of partitioned scans get other paged reports and batch scans refused

Model-written. Found by a model that tested the core under load. Line numbers are those of commit d791b1c.

**Promise:** A15; api.md: "An abandoned first page needs no release: it gives way to other scans". Its next table exempts partitioned scans from losing a snapshot, so the two statements conflict.

**Steps:** idle cluster. One report client repeats a `partitionCount` request every 250 ms, and never uses the tokens. Another runs two-page scans.

**Got:** 38 of 40 scans are refused busy in 20 s, under `HEALTH_OK`. Over 310 s, 238 of 288 reports and 169 of 288 batch scans are refused. Some pass, so B10 is not shown broken.

**Expected:** no refusal, above all of batch work because of a report.

**Repeated:** 2 of 2. Control (no `partitionCount`): 34 of 34 succeed.

**Cause (by reading):** `ScanCoordinator::finish_partitioning` (`scan_coordinator.cc:320`) takes 65 s leases without `is_first_page`, so `SnapshotSet::release_expired` cannot evict them. 96 make `SnapshotSet::is_full` true for batch and reports alike. Backups need the same snapshots (not run).

**Fix.** Evicting unused partitions would break the documented exemption of partitioned scans, and could end a backup. They stay, but count only against further partitioned scans, and a report's only against reports'.

**Test.** `SnapshotLimitTest.UnreadPartitionsOfReportsBlockOnlyFurtherOnes` fails without it. `AbandonedFirstPagesGiveWayToOtherScans` recognized an eviction by the refusal that this bug caused; it now recognizes it by the newer value.

**Cost.** More snapshots per copy; see `bug-U13-older-scans-evict-new-snapshot.md`.
