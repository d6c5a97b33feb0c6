# With one failure domain left, volumes whose owner failed serve no read

Model-written. Found by a model that tested transactions and scans. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/transactions/one_failure_domain_stops_reads.py`. No fix has been merged.

**Promise:** G3 ("reads work"; runbooks.md#volumes_refuse_writes).

**Steps:** fail the disks of `south-g1`, `south-g2` and `north-g2`, 4 s apart. All nodes and controllers keep running, and the copies in `north-g1` are never reopened.

**Got:** for 35 s, 7 of 16 records answer `unavailable`: "volume 4 did not answer the read before the deadline". Status shows those volumes with an owner, one healthy copy and `SERVICE_STATE_STOPPED`. It reports `VOLUMES_REFUSE_WRITES`, and not `VOLUMES_UNAVAILABLE`.

**Expected:** every Get succeeds.

**Repeated:** 3 of 3. Control (two groups left): passes.

**Cause:** a new owner serves only after its epoch start has committed, and nothing commits in one domain (`mirror.cc:157-159`, `replicated_volume.cc:68`). A commit log that changed its owner cannot answer the takeover barrier either (`hosted_commit_log.cc:16`). Only volumes that kept their owner stay readable.
