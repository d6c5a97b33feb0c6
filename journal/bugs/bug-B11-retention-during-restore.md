Model-written.

# Retention could delete what a running restore read

| | |
|---|---|
| Found by | A model that read the code. |
| Symptom | By reading: a restore of a moment near the end of the retention fails halfway, and cannot be repeated. |
| Cause | Retention ignored restores. |
| Fix | The source version of each unfinished restore in the follower's cluster is retained, for up to 30 days after the restore began. |
| Test | `RestoreRetainsItsSourceUntilItIsFinishedOrAbandoned`, of the rule only. |
| Cost | An abandoned restore delays expiry. |
| Same mistake | [B34](bug-B34-retention-and-other-cluster.md), for a restore into another cluster. |
| Remains | The follower does not see a restore that is still comparing. It fails with nothing restored if its moment expires. |
