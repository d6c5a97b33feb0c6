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
| Remains | A base that release 0.2.0 has already continued in another history is not detected. |
