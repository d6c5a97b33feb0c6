# P34: a returning former member deleted the last readable copy

Model-written. Found by a model that tested the operator's tools.

**Symptom.** A disk failed and its copy was rebuilt. Then all current copies failed, and the first disk returned intact. `accept-loss` produced an empty volume.

**Cause.** A node deleted every copy that the map did not list, whatever the state of the volume. `accept-loss` considered only listed copies.

**Fix.** A node retains an unlisted copy of a record volume while the map shows no in-sync member on a disk that is up, and reports it in `DiskReport.unlisted_copies`. `accept-loss` lists those copies as stale, so the salvage reads them, and its evidence dates the possible loss from the oldest full one. Ordinary recovery does not use them. Unlisted copies of commit logs are still deleted, because their records may have been released.

The first fix decided from the map alone, with a delay of 2 s for a node that replays missed revisions. On real processes the copy was still deleted when the node started just after the members were killed, or after a blackout from which they did not return.
A node now also needs a heartbeat echo from a member's node, which must have no later map and must not list the member's disk in `unavailable_disks`. The heartbeat must be under 1 s old and, for a returning disk, sent after its return.

**Limits.** Hung members and full disks needed [P42](bug-P42-former-member-trusts-hung-members.md). By reading, a salvage cannot use a copy whose epoch a more recent working copy has pruned from its lineage, which keeps at least 128 epochs.

**Cost.** A retained copy takes space until the volume has a working member. A returning, slow or suspended disk frees a dropped copy about 0.3 s later. Heartbeats have one more field, which is normally empty. After such a salvage, the volume counts as degraded since the stated time.

**Tests.** `FormerMemberTest`, for a disk failure, a power loss and a partition. `UnregisteredFailureTest.CopyIsRetained*` fail with the first fix alone.
