# One 8 MiB put starts a cascade of false "hung" evictions (F5, B14)

Model-written. Found by a model that tested overload. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/overload/large-put-evicts-equal-disks.py`. No fix has been merged.

**Steps.** Default topology. Limit all disks to 12 MB/s, as the overload drill does. Run 100 tx/s, and send one 8 MiB batch put.

**Got.** 15, 19 and 75 evictions, starting as "hung"; 59, 305 and 2,563 counter transactions fail. The worst run was still evicting after 47 s, when it ended. **Expected.** No eviction, since all disks are equally slow; counters wait 0.7 s at a time.

**Repeated** 3 of 3. The control (no put) passes. At 40 MB/s four such puts evicted nothing.

**Cause.** `get_hang_limit` (`src/controller/disk_monitor.cc:44`) allows 16 median sync latencies per 256 KiB. The median comes from small writes (under 1.4 ms) and says nothing about throughput: 256 KiB take 22 ms. The log writes the record as one frame (`src/storage/disk_log.cc:142`). Each eviction starts an epoch that resends the uncommitted record to all members, replacements included (`src/replication/mirror.cc:53`), which then "hang" too.

**Same mistake.** The slow-disk rule's `sync_latency_` (`disk_log.cc:152`) ignores the frame's size (by reading).
