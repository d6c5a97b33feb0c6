# N15: a scan is aborted while its page crosses the link

Model-written. Found by a model that tested traffic across the link.

**How it shows.** Three of a volume's four nodes restart in turn during a partitioned scan, and the owner keeps the snapshot. A page of 8 MB, requested across a 10 Mb/s link with a 60 s timeout, gets `aborted` as expired after 3.5 s.

**Cause.** After the last candidate the cursor returns to the local copies, which answer `STATUS_MISSING`. `ScanCursor` counted replies instead of distinct copies, so it aborted although the copy with the snapshot never refused. A slow disk under that copy has the same effect.

**Fix.** The cursor also counts refusals per disk since the volume's last successful read. It aborts only once every reachable copy whose disk is up has refused twice.

**Cost.** If a reachable copy never answers and all others lack the snapshot, the scan gets a busy reply at its deadline instead of `aborted` after about 3 s.

**Test.** `PartitionedScanTest.PageWaitsForTheOnlyCopyWithTheSnapshot`.
