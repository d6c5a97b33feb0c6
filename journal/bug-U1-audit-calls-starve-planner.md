# Any token can stop repair and failback by repeating AuditTransfer

Model-written. Found by a model that tested tokens and input limits. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/guards/audit-calls-starve-planner.py`. No fix has been merged.

**Promises:** F2, F12, B2 (one site only while the other is down), X3.

**Steps:** a report-priority reader token with one prefix repeats a dry-run `AuditTransfer` on 8 connections. Kill both south nodes, and restart them after 3 s.

**Got:** 45 s after the restart, 56 volumes and all commit logs are still degraded, 64 copies are "syncing", and commits are acknowledged as `TWO_DISK_GROUPS` although both sites work. Health returns 2 s after the calls stop. Dry runs leave no event that names the token. With 4 connections (56 calls a second), 4 volumes stayed degraded.
**Expected:** `HEALTH_OK` within seconds.

**Repeats:** 3 of 3. Control (`GetStatus` instead): healthy after 1.6 s, 2 of 2.

**Cause:** `controller.cc:229` serves a waiting admin call instead of the routine plan, even when that is due. One call is served per tick (60 a second), so the queue never empties, and activations, promotions, replacements, failback and timestamp samples never run.

**Same mistake (by reading):** any sustained stream of admin changes. While four calls wait, exports and imports lose their audit event (`controller.cc:343`, `client_command.cc:62`).
