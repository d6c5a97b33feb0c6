# WA15: `data_loss` although intact copies are reachable

Model-written. Found by a model-written tester. A regression of the [LD1](bug-LD1-reused-value-file.md) fix, in no release.

**Shown.** The owner's value files, with 3,000 values, were zeroed. 167 of 170 Gets failed with `data_loss`, which clients do not retry. In a rolling upgrade, one bad bit on the only upgraded node had the same effect.

**Cause.** A read reported the loss 2 s after the value's first read, whether or not a copy had been asked. A disk fetched only 4 values per tick of 20 ms. Nodes of 0.3.0 supply no values, and nothing moved the ownership.

**Fix.**

- Gets and scans report `data_loss` only for a value that is [lost](bug-LD10-rebuild-spreads-placeholder.md). Otherwise a Get fails with `unavailable`, and a scan tries again.
- A disk has 16 fetches in flight, and each finished one starts the next.
- An owner whose disk reports an overdue repair yields to an in-sync copy whose disk reports none.

**Costs.** Every copy answers a fetch with the value, so a repair sends it up to three times, at batch priority. All volumes of the disk change their owner, since reports name no volume.

**Tests.** `tests/regression/many_damaged_values_are_repaired.py` and `PendingRepairPlanningTest`.
