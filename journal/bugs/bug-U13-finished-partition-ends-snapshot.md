# A partitioned scan loses its snapshot after 10 idle seconds

Model-written. Found by a model that tested transactions and scans. Line numbers are those of commit d791b1c.

**Promise:** A16, if "idle" refers to the scan, as api.md's table reads. The second partition's own token was unused for 80 s.

**Steps:** open a scan with two partitions. Read partition 0 over 70 s, with a page every 5 s. Pause for 10 s, and start partition 1.

**Got:** `aborted`.

**Expected:** partition 1's records.

**Repeated:** 2 of 2. Control (a pause of 1 s): passes.

**Cause:** each partition has its own lease, which only its pages renew (`scan_coordinator.cc:316-320`, `:299-301`). The last page of partition 0 shortens the only lease left to 5 s (`:283`).

**Fix.** A page of one partition renews the leases of all unfinished ones.

**Test.** `PartitionedScanTest.UnreadPartitionLastsWhileAnotherIsRead` fails without it. **Cost:** an abandoned partition keeps the snapshot for 65 s after the others' last page.
