# Repeated audit calls stopped repair, and concurrent ones were lost

Model-written.

**Found by** a model that tested the guards: `audit-calls-starve-planner` and `concurrent-exports-lose-audit-events`.

**Cause.** A waiting call always went before the routine plan. The controller served one call per tick, and refused the fifth waiting audit call.

**Fix.** A due plan goes before the next change. Up to 256 waiting audit calls share one revision, and do not count against the limit of operators' changes.

**Tests.** `RepairAdvancesWhileAuditCallsKeepArriving` and `ConcurrentAuditCallsAllLeaveEvents`.

**Cost.** A change may wait for one more revision. A transfer whose audit call stays refused until its timeout still warns and goes on.
