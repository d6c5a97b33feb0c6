Model-written.

# A second follower stopped both during a base

| | |
|---|---|
| Found by | A model that tested backup, restore and upgrade. |
| Symptom | One exited on a segment that existed, and the other on a chunk. |
| Cause | The loser of a segment writes chunks until its next segment, and a chunk conflict was fatal. |
| Fix | After a chunk conflict the partition continues from its last stored chunk. Only a segment decides who exits. |
| Test | `test_base_continues_after_a_chunk_of_another_follower`. |
| Cost | None. |
