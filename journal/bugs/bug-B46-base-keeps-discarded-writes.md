Model-written.

# A base kept writes that the cluster had discarded

| | |
|---|---|
| Found by | A model that tested the operator's tools. |
| Symptom | After `declare-lost`, every moment until the next base restored a discarded write. |
| Cause | A valid feed token was taken as proof for chunks that were scanned after its position. |
| Fix | A partition reads its snapshot only once a stored segment has reached that version. At its start, the follower discards the bases with a chunk that is later than the last segment. |
| Rejected | Waiting before the chunk is written: the feed could reach the version in another history. |
| Test | `test_base_keeps_no_discarded_write_after_lost_segments`. |
| Cost | A few seconds for each snapshot. A base pauses while the segments are over 60 s behind, because its snapshots expire. |

## A base that release 0.2.0 wrote

| | |
|---|---|
| Found by | A model that read the code. Shown on real processes. |
| Symptom | After the upgrade, new moments still restored the discarded write, until the base interval had passed. |
| Fix | A base has `is_history_checked`. The follower starts a new base at once if the newest lacks it. |
| Rejected | Refusing a base record whose write no segment has: a valid write may be in a segment that has expired, so intact backups would be refused, and a discarded delete leaves no record. Refusing all bases of 0.2.0: released data must open. |
| Test | `BackupFollowerTest.OnlyABaseOfAnEarlierReleaseIsReplacedBeforeItsInterval`. |
| Cost | One more base after the upgrade. An unfinished base of 0.2.0 starts again. |
| Remains | The moments before the new base is complete restore what the base of 0.2.0 holds. So do later ones if the later bases lack chunks. |
| No complete fix, from reading | A record whose delete was discarded is in neither that base nor a segment, so only a refusal can be right. The only evidence is a change of the epochs in the segments' tokens, which a failover causes too, so intact backups would be refused. Preferring an earlier base does not help the first one. Refusing the fallback after a lost chunk would make the newest moments unrestorable, although nearly every base of 0.2.0 is correct. |
| Expected failure | `RepositoryTest.BaseOfAnEarlierReleaseIsExpectedToRestoreADiscardedWrite` and `LostChunkOfACheckedBaseIsExpectedToRestoreADiscardedWrite`. |
