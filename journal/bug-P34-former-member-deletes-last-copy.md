# P34: a returning former member deleted the last readable copy

Model-written. Found by a model that tested the operator's tools.

**Symptom.** A disk failed and its copy was rebuilt. Then all current copies failed, and the first disk returned intact. `accept-loss` produced an empty volume.

**Cause.** A node deleted every copy that the map did not list, whatever the state of the volume. `accept-loss` considered only listed copies.

**Fix.** A node retains an unlisted copy of a record volume while the map shows no in-sync member on a disk that is up, and reports it in `DiskReport.unlisted_copies`. `accept-loss` lists those copies as stale, so the salvage reads them, and its evidence dates the possible loss from the oldest full one. Ordinary recovery does not use them. Unlisted copies of commit logs are still deleted, because their records may have been released.

After a partition, a node replays the revisions that it missed, and the volume is healthy in the one that drops its copy. A disk that is not up in that revision therefore defers the deletion by 2 s.

**Limits.** The node decides from its map. It still deletes the copy if it returns before the controller has registered the members' failure, or if its replay stops for over 2 s between the two revisions. By reading, a salvage cannot use a copy whose epoch a more recent working copy has pruned from its lineage, which keeps at least 128 epochs.

**Cost.** A retained copy takes space until the volume has a working member. A slow or suspended disk frees a dropped copy about 2 s later. After such a salvage, the volume counts as degraded since the stated time.

**Tests.** `FormerMemberTest`, for a disk failure, a power loss and a partition.
