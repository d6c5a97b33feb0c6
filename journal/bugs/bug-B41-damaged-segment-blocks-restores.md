Model-written.

# One damaged segment failed the restore of every moment

| | |
|---|---|
| Found by | A model that tested the operator's tools. |
| Symptom | After one flipped bit in an old segment, `backup list` failed, and so did the restore of a moment three bases later. |
| Cause | The binary searches for the end of a feed and for a moment failed at any damaged segment that they probed. |
| Fix | A probe uses the next undamaged segment, and a timeline ends with an undamaged one. If a damaged one follows it, `history` and a restore without `--at` fail and name the last restorable moment. |
| Rejected | Treating a damaged segment as lost: the periods would depend on the probes, and a restore would silently choose an older moment. |
| Test | `DamagedSegmentFailsOnlyTheMomentsThatNeedIt`. |
| Cost | One more read per restore. A probe reads through a run of damaged segments. |
| Same mistake | `follow` did not start while the newest segment was damaged. It now renames such segments, and continues as after their loss. A new feed was rejected, because it leaves a gap until the next base. `test_follower_replaces_damaged_newest_segments` shows it. |
| Remains | An I/O error in a probe still fails the search, because it may be transient. The error names the segment, and deleting it ends the error. |
