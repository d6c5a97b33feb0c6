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
| Remains | The follower does not see a restore into another cluster, nor one that is still comparing. Those fail with an error if their moment expires. |
