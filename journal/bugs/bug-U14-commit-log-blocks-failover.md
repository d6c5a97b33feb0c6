# One unavailable commit log blocks an unrelated failover

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Fixed** for volumes without a transaction in doubt, by [exclusion](../decisions/dead-commit-log.md). The rest of this note precedes that.

**Promises:** B8, B11 (G18 admits it).

**Steps:** Fail one commit log's four disks. Then fail the owner disk of a volume that shares no disk with it.

**Got:** No Get of that volume succeeds for 35 s.

**Expected:** Failover to its three healthy copies.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** `src/transaction/takeover_barrier.cc:57` waits for every log.

**Not fixed.** The missing log may hold an acknowledged write to any key of the volume, and the failed owner alone knew its locks. Serving without the log could lose that write (L1).
A fix must replicate which logs have records for a volume before they commit, which adds a round trip to commits.
Outcomes are spread by id, so under load every log has records for nearly every volume, and that list would exempt few.
An owner that outlives the log could instead log that it holds no vote for it and will give none in that tenure. That exempts only volumes without a transaction in doubt,
and the successor would lack the log's highest version (L12) and its confirmation of the map (L16). It changes the fencing rules, and was not built.
