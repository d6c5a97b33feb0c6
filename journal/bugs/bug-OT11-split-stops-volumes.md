# OT11: a split stopped volumes for seconds

Model-written. Found by a model-written measurement on 48 machines. It is reduced, not removed.

**Symptom.** `keyspace split` of 1,536 volumes under 2,000 tx/s stopped volumes for 1.5 to 1.95 s, and raised counter p99 from 294 to 747 ms. Beside a bulk load, 1.7% of the counter transactions failed.

**Cause.** `strace` shows that one fork takes about 75 reads and syncs in sequence: it flushes the parent, links its files, and opens the child's tables. It occupies the disk's only writer of cells.
The planner gave each disk four forks at once, which ran in sequence and finished together. Volumes that were not being split had the longest gaps,
probably because their transactions held locks while they waited for a stopped volume; that was not traced.

**Fix.** A disk takes part in a split only once both volumes of its previous one serve.

Eight nodes with 8 ms added to each read and sync, 64 volumes split under 300 tx/s, one run each on a loaded machine:

| | Failed of 6,600 transactions: a1b5367d | Now | Longest gap: a1b5367d | Now |
|---|---|---|---|---|
| Alone | 275 | 0 | 8.5 s | 2.1 s |
| Beside a load of photos | 388 | 0 | 12.2 s | 2.2 s |

With both labs on the same six CPUs at once, which saturated them, both builds failed transactions: 9 and 18% now, against 16 and 35%.

**Cost.** A disk forks at most one volume a second instead of four. That split took 29 s instead of 17 s; on fast disks it takes up to four times as long.

**What remains.** One fork still stops its volume for those 75 operations. About 44 of them flush the parent, which could start before the split.

**Test.** `SlowerForkTest.DiskForksOneVolumeAtATime`, which fails without the fix.
