# An immediate restart of one site fails over to the crashed site

Model-written. A model that tested durability found it on real processes. Version 0.2.0 has it too.

**How it shows.** Every node crashes, and one site's nodes restart within 0.3 s. No commit succeeds until the other site returns. Nothing is lost.

**Cause.** A restarted node's report evicts its members at once, while the crashed site's last reports are still current.
The planner started an epoch with only that site's members, and every later recovery needed their evidence.

**Failed attempt.** Delaying only the volumes' new epochs registered a rolled-back disk while it was still an in-sync member. `RolledBackDiskIsDistrustedInItsRegistrationRevision` detected that.

**Fix.** After a node's restart, the controller plans no revision until every other node has reported again or its report has expired. The rules of recovery are unchanged.

**Cost.** Each restart delays map revisions by up to one heartbeat interval, or up to the suspicion timeout if another node has just stopped. The delays of consecutive restarts add up.

**Not covered.** A failed or hung disk is still evicted at once. If every copy in one site fails just after the other site's crash, the volume may wait for the crashed site,
as it does when that site crashes just after the eviction. This case was not tested.

**Test.** `ImmediateRestartTest.RestartedSiteRecoversAlone` fails without the fix for downtimes up to 300 ms.
