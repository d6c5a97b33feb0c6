# The resend of a lost last page is aborted after 5 s

Model-written. Found by a model that tested the clients. Line numbers are those of commit d791b1c.

**Promises:** A16 (lost only after 60 idle seconds), K1.

**Steps:** `twinstore export` reads three pages. A proxy stalls the last reply for 8 s and closes the connection, once.

**Expected:** the resend succeeds, well within the command's 60 s timeout.

**Got:** exit 1, "the scan's snapshot has expired", after 20,000 of 29,999 records. The whole export must be repeated.

**Repeats:** 2 of 2. Control (the same fault on page two): complete.

**Cause:** `src/transaction/scan_coordinator.cc:22,283` shortens the lease to 5 s when the last page is produced, whatever the request's timeout.

**Fix.** The last page keeps the snapshot for 60 s. After 5 s it no longer counts against other scans, and gives way to 64 newer ones.

**Test.** `PartitionedScanTest.LastPageCanBeRequestedAgainForAMinute` fails without it. **Cost:** up to 64 finished snapshots per volume delay the freeing of overwritten records by a minute.
`test_interrupted_backup_and_restore_resume` waits for a finished snapshot to expire, so it now waits 62 s instead of 17 s.
