# With 64 older scans open, each new scan loses its snapshot after page one

Model-written. Found by a model that tested transactions and scans. Line numbers are those of commit d791b1c.

**Promises:** A16 ("64 newer scans"), A18 (32 snapshots reserved for counters).

**Steps:** open 64 batch scans of `north/`, and read two pages of each. Start one new scan, update a record of its first page, and ask for page two 2 s later. No newer scan exists.

**Got:** `aborted`, at counter, batch and report priority.

**Expected:** all 6,000 records.

**Repeated:** 3 of 3. Control (60 older scans): passes.

**Cause:** `SnapshotSet::release_expired` (`snapshot_set.cc:97-104`) compares the total count, continued scans included, with 64. It then evicts first-page snapshots even when the only one is the newest.

**Same mistake (by reading):** `owner_snapshot_set.cc:40` evicts a first page however few there are, when the others are still opening.

**Fix.** A first page's snapshot is dropped only once 64 are newer, and does not count against the limit of 128. Counters get 32 snapshots even if first pages of other classes have since continued.
An owner evicts the oldest of its opening and first-page snapshots; that part has no test.

**Test.** `SnapshotLimitTest.OlderScansEvictNoNewFirstPage` fails without it. **Cost:** a copy can hold up to 640 snapshots instead of 256.
