# Status was healthy although etcd was rolled back

Model-written.

**Found by** a model that tested failover: `rollback_reported_ready`.

**Cause.** Controllers got the later map from the nodes, and took etcd's empty answer as its confirmation. Readiness also ignored a known conflict.

**Fix.** Each load includes the controller's own revision. If etcd lacks it or has another hash, status shows `MAP_CONFLICT` and a takeover obstacle.

**Test.** `ReportsAConflictWithoutACommitIfTheStoreLacksItsRevision`.

**Cost.** Each controller reads the latest update again once a second. The loss of revisions in `resumed_members_lose_revisions` is not prevented.
