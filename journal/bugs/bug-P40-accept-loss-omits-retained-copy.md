# P40: `accept-loss` omitted a former member's retained copy

Model-written. A lead from testing the fix of [P34](bug-P34-former-member-deletes-last-copy.md), reproduced on real processes by the model that fixed it.

**Symptom.** A former member returned with the last full copy, and its node was then killed. `accept-loss` restarted the volume with 0 of 100 records, and the node deleted the copy when it returned.
The same happened in the simulator between a disk's registration and its next report.

**Cause.** The controller knew unlisted copies only from current reports.

**Fix.** While a volume has no working in-sync member, the map records the disks that reported one (`former_copies` since [P43](bug-P43-replace-fences-retained-copy.md)). `accept-loss` waits for each, as for a stale copy, until it returns or is declared lost.
It is also refused until every disk in service has reported since its registration.

**Limit.** A former member that has not returned since the members failed is unknown to the map, so the operator must bring it back first.

**Cost.** One field in the map.

**Tests.** `FormerMemberTest.AcceptLossWaitsForARetainedCopyWhoseNodeIsDown` and `UnregisteredFailureTest.AcceptLossWaitsForTheReportOfAReturnedDisk` fail without the fix.
