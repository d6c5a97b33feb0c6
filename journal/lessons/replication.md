# Lessons: replication and recovery

Model-written, from the linked entries.

1. **Fence by incarnation, not by a stored promise.** The first design persisted a promised epoch, which is worthless on a rolled-back disk. An incarnation that changes at every open covers that case,
   and takes one sync out of every failover. [Source](../decisions/fencing.md#decisions-made-while-building-it)
2. **Log results, so that replay is idempotent.** A snapshot whose chunks reflect different indexes resumes from any copy, but replays some writes twice. So the owner logs each add's sum, and members apply without reading.
   [Source](../decisions/resynchronization.md#the-fuzzy-snapshot)
3. **Tell data that is gone from data that is away.** Recovery trusted one reopened survivor while the other disks were failed or unmounted. Such disks return, so a slightly rolled-back survivor could drop
   acknowledged writes that still existed. Only an operator's declaration now ends the wait. [Source](../decisions/recovery-evidence.md#single-survivor)
4. **A salvage must not end at the first gap.** A returning site takes live writes before it closes its gap, so that discarded writes acknowledged in two sites. Crash the salvage too: a test that did found four defects
   in 400 seeds, after real clusters had passed. [Source](../decisions/recovery-evidence.md#salvage)
5. **A configuration that cannot commit can still read.** Recovery skipped one whose write set was its owner alone. That owner needed no other node's lease, and served a stale read (seed 12956).
   [Source](../bugs/simulator-bugs.md#in-the-product)
6. **Send a lease's duration with the grant.** One node had 400 ms in its file and the others 3,000. That gave a stale read in 3 of 3 runs, under `HEALTH_OK`. [Source](../decisions/cluster-settings.md#the-problem)
7. **Pace repairs by acknowledgements that pass no busy event loop.** The first window measured the loops instead of the link, and got 7 to 28 of 128 spare Mb/s. A rate with a wide window left p99 at 89.6 ms.
   A window of one round trip on the bulk thread gave 43.3 ms, and used 92% of the spare capacity instead of 75%. [First window](../decisions/resync-pacing.md#the-link-window), [last](../decisions/link-window.md#options)
8. **Count copies per node before tuning a slow tail.** Tails of 20 to 30 s looked like slow machines. The nodes had 512, 512, 438, 323, 263 and 0 copies, because ties went to the lowest disk.
   [Source](../decisions/bulk-transfer.md#placement)
9. **Use versions to guess a difference, and a digest to prove it.** Sending only newer records misses deletions and trusts the old copy. With 2 bytes per other record and a digest per chunk,
   a catch-up of 0.74% changed data sent 0.82% of a full copy instead of 99.8%. [Source](../decisions/snapshot-differences.md#differences)
