# U12: a restart of the last copy's node stopped all reads

Model-written. Found by the model that made the last copy readable: `known/last_domain_restart_stops_reads`.

**Cause.** The reopened copy finished its recovery, but became in sync only when its epoch start committed, which needs two domains. Only a sole member that is in sync serves reads, because a recovery elsewhere waits only for that.

**Fix.** It reports that it has caught up once it has recovered and synced its epoch start. The rules of recovery are unchanged: the copy recovers alone only if it still has the start of an epoch in which it was the sole member, so no rollback has removed a committed entry.
After a declared or accepted loss, or `controller recover`, it still waits for a commit.

**Tests.** `LastCopyServesReadsAfterRestarts`, `L17RecoveryWaitsForARestartedLastCopy`, `SingleDomainLoadTest`.

**Cost.** If that node then becomes unreachable, returning disks wait for it, as they did before its restart.
