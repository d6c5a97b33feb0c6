# A rolling restart aborts a scan that keeps reading pages

Model-written. Found by a model that tested transactions and scans. Line numbers are those of commit d791b1c.

**Fixed** later, by [passing snapshots between copies](../decisions/long-scans.md).

**Promises:** A16, O5.

**Steps:** open a partitioned batch scan. For each node in turn: suspend, kill, start, resume, wait for `HEALTH_OK`, and read one page. The scan is idle for about 3 s at a time.

**Got:** `aborted` after the fifth of six nodes: "volume 1 has lost it".

**Expected:** every page. api.md lists no such loss, and rolling restarts "fail no request". Only backup.md mentions it.

**Repeated:** 3 of 3. Control (suspend and resume, no restart): passes.

**Cause:** replicated snapshots exist only in memory (`volume_state.cc:61-76`), and a restarted copy does not get them back. `suspend` does not consider the last holder of a leased snapshot.

**Same mistake (by reading):** drains that move all copies of a volume. A scan opened while a site was down does not survive the next failover, despite `isFailoverReady`.

**Mitigation.** `backup create` starts again with a new snapshot, up to four times, and so repeats its work. `test_backup_across_restarts.py` fails without that. A continuous backup's base already continues from its last key.

**Why scans still aborted.** These designs were compared on paper, and none was built:

| Design | Obstacle |
|---|---|
| Keep snapshots on disk | The store's snapshots end with the process. A durable one needs a checkpoint of each disk's database and value files, with its own space accounting. |
| A restarted copy compares range digests with a holder | Both read the whole volume, which takes about as long as the scan. The next restart would have to wait for it. |
| A holder sends the old values of the keys written since the pin | Both keep them in memory, without a bound while writes continue. |
| `node suspend` waits for the last holder | Any reader could then block maintenance. |
