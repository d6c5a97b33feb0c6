# A restore by keyspace reported success without some keyspaces

Model-written. Found by a review of the code, and the first also by seeds 1000066, 4000004, 9000390 and 9000632. No release had these bugs.

| Symptom | Cause | Fix |
|---|---|---|
| Restores of moments A, B and A, the first two interrupted, left B's records in a keyspace. So did `keep` followed by `replace`. | A rerun took every keyspace without an unfinished restore as finished. | Its latest restore must be a finished part of this job, in a mode that this run accepts. |
| `--with-configuration` omitted a keyspace that was newer than the saved configuration, as after copying `spare-catalog`. | The comparison accepted any missing keyspace, and the writes covered those that the cluster listed. | Only the configuration's keyspaces may be missing, and the writes wait until a node lists each keyspace with records. |
| After an undivided `keep`, a resend was confirmed although its write was reverted. | The differences must come in key order, and came by name: `a` < `a-b`, but `a-b/` < `a/`. | Keyspaces are sorted by their prefix. |

**Rejected.** Ignoring a later restore of only part of a finished keyspace would spare the writes since, but also keep half of an interrupted restore of the wrong moment.
The price is that `replace` then overwrites the whole keyspace again. For that reason the map does not summarize the finished parts of an interrupted job.

**Tests.** `RestorePlanTest` and `RestoreLogTest`. The wait for a lagging node's list has none. The simulator's model allows a skipped keyspace any state since the job's first run, so only that test finds A, B, A.

## Bases with several writers

| Symptom | Cause | Fix |
|---|---|---|
| Chunks of two writers under one name restored with records missing. | A node whose location is a copy, such as a replicated bucket, writes its own chunks there, and nothing linked a chunk to the one before. | A chunk names the key that it follows. Readers check that, the last chunk's flag and the snapshot's version. The follower's own passes check only the last two. |
| `backup create` never ended if the store refused a chunk as existing, and did not return it. | The writer took each refusal for another writer's progress. | It fails unless the next refusal is of a later chunk. |
| A base counted as intact although its writer had found a shared chunk damaged. | The writer only stopped sharing. | The base is recorded as damaged. |
| A lost shared chunk skipped the check that an unfinished base is not later than the segments. | The failed read stood for damage that abandons the base. | The check omits shared partitions. |
