Model-written.

# Retention deleted the moment of a restore into another cluster

| | |
|---|---|
| Found by | A model that read the code. Shown on real processes. |
| Symptom | The follower deleted the base that a running restore read. |
| Cause | It learned of restores only from its own cluster. |
| Fix | Before its first write, such a restore creates a marker in the repository, and checks that its moment still exists. The follower retains marked moments for up to 30 days. A finished restore removes the markers of its cluster whose keys it covers. |
| Test | `test_retention_keeps_the_moment_of_a_restore_into_another_cluster`. |
| Cost | The follower lists the markers at each check and before a deletion. An abandoned restore delays expiry. |
| Same mistake | A marker that appeared between the follower's last listing and its write of the catalog was missed. The follower now lists the markers after that write too, and reverts it. `ExpiryIsRevertedForAMarkerThatAppearedAfterTheDecision` shows it. |
| Same mistake | A restore into the follower's cluster was unprotected until a segment listed it, and could stay unfinished. It now writes a marker that lasts an hour, and checks its moment. `test_restore_does_not_begin_after_its_moment_has_expired` shows it. |
| Remains | A restore that cannot write to the repository has no way to reach the follower, and only prints a warning. It fails with an error if its moment expires. |
| Considered, not built | Keeping the chunks open: that protects nothing on NFS or S3. Copying the base to the work directory before the first write: that needs as much local space as the base. |
