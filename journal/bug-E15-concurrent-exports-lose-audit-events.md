# Concurrent exports succeed without an audit event on a healthy cluster

Model-written. Found by a model that tested tokens and input limits. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/guards/concurrent-exports-lose-audit-events.py`. No fix has been merged.

**Promise:** X9. `cli.md` excuses only a missing quorum.

**Steps:** start 190 `twinstore export` commands together, as a nightly job in each office would.

**Got:** all exit 0, but only 173 to 180 `TRANSFER_EXPORT` events exist. The others print "the audit event may be missing: 4 administrative changes are waiting" and export anyway. Status is `HEALTH_OK`.
**Expected:** 190 events.

**Repeats:** 3 of 3. Control (two at a time): 190.

**Cause:** the controller refuses `AuditTransfer` as busy once 4 calls wait (`controller.cc:24,343`), and serves one per tick. When the client's timeout ends, `audit_transfer` (`client_command.cc:62`) treats busy like a lost quorum and continues.

**Same mistake (by reading):** `import`, `backup create` and `backup undo` call the same function. Any token can keep those four slots full with dry runs.
