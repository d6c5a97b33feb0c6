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

**Second fix.** On a modelled hard disk, `strace` showed a new table's end being read up to twelve times, and background reads between any two of the fork's operations.
A flush or fork now reads the end of a table once, the child's directory is synced once instead of three times, and background operations wait up to 2 ms for the fork's next one. The order of the commit points is unchanged.

The longest commit while four volumes split into eight, on four modelled hard disks; each pair of builds alternated on a loaded machine:

| Build | Seconds |
|---|---|
| 79dd4b22 | 0.84; 0.94; 1.15 |
| Fewer reads and syncs | 0.69; 0.70; 0.73, and in the second pair 0.70; 0.66; 0.55 |
| Background operations wait too | 0.47; 0.39; 0.57 |

**What remains.** A fork still stops its volume for about 45 operations, and other counters' operations run between them.

| Option | Why not |
|---|---|
| Flush the parent before the split | Any later write needs the same flush again. Its cost is in operations, not in bytes. |
| Give the child log entries instead of a flush | They are scattered over the log, and the child's header would have to be an older one of the parent. |
| Serve while the fork becomes durable | After a blackout the parent would have entries from after the split, so [S9](bug-LD2-damaged-log-reforks-child.md) would forbid the fork. |
| Link and open the child's files beforehand | Not tried. It would leave about 17 operations, but needs a second phase in the map. |

**Tests.** `SlowerForkTest.DiskForksOneVolumeAtATime`, `LookupCostTest.ForkReadsEachTableOnce` and `IoSequenceTest`. No test shows the remaining pause.
