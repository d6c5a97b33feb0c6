Model-written.

# A base outlived the segments before it (B1, B5)

| | |
|---|---|
| Found by | A model that tested backup, restore and upgrade. |
| Symptom | After the newest segments were lost, a resumed base omitted acknowledged writes from every later moment (B1). If that base was complete, `follow` exited at every start (B5). |
| Cause | The follower used the lost indexes again, so changes went into segments before the base's first. With no segment from the newest complete base on, it read one that did not exist. |
| Fix | Before its first segment, a follower moves every base that starts after the last segment to the expired ones. With no segment left it starts a new feed. A new base takes no name that has chunks or awaits deletion. `verify` fails while such a base exists. |
| Tests | `test_segments_lost_before_an_unfinished_base`, `test_segments_lost_before_a_complete_base`, `test_all_segments_lost`, `LostSegmentBeforeTheNewestBaseFailsVerification`. |
| Cost | The discarded base is copied again when it is due. A repository in which 0.2.0 has already resumed such a base cannot be recognized. |
