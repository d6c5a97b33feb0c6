# N16: a burst of scans evicts its own snapshots

Model-written. `MemoryLimitTest` found it.

**How it showed.** Of 400 scans of one 8 MiB record, up to 382 waited for their whole 60 s deadline.

**Cause.** A livelock. A volume keeps 128 owner snapshots. An eviction dropped the snapshot's reply, but not its disk read. The scan repeated its request after 300 ms, evicted another snapshot and queued another read. A trace showed 1,200 evictions and at least 460 new reads per second, and no read answered in 50 s.

**Failed attempts.** Only sparing the snapshots that are being read did not help. Allowing 128 of those beside 128 idle ones raised a node's peak memory to 2.1 GiB.

**Fix.** An owner counts each volume's pending reads, those of released snapshots included. At 64 it refuses new snapshots as busy, and background scans at 48. A snapshot that is being read is not evicted. All 400 scans are answered in about 5 s.

**Cost.** A burst of over 64 scans of one volume can get busy replies although the disk could have served it in time.

**Not changed.** Reads of open snapshots, owner or replicated, have no such limit. Their repetitions open no snapshot, so they cannot livelock in this way. The store cannot cancel a read, so that of a scan that has timed out still runs, and counts toward the limit until then.

**Test.** `SlowOwnerScanTest.ScansBeyondTheReadBacklogAreRefusedAtOnce` and `OwnerSnapshotEvictionTest.OnlyIdleSnapshotsAreEvicted`.
