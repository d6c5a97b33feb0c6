Model-written.

# Retention failed a running `backup verify`

| | |
|---|---|
| Found by | A model that tested the operator's tools. |
| Symptom | `verify` reported a missing object of an intact backup. A run that is longer than the base interval could never pass. |
| Cause | It used the catalog from its start, while the follower deleted expired bases and segments. So did `history`, and the warning about a missing segment. |
| Fix | After a failure they reload the catalog, and continue if its oldest base has expired. `verify` reads no base twice, and reads objects that are newer than its start only if all older ones expire. |
| Tests | `VerificationSkipsExpiredObjectsButNotLostOnes`, and `test_backup_retention.py` for `history` and `undo`. |
| Cost | `verify` also reads the segments between periods, one at a time. |
| Same mistake | `undo` failed too. What expires may hold a part of the job, so it writes a marker instead of starting again. An interrupted undo thus delays expiry for up to 30 days. A dry run starts again, and prints its keys only at its end. |
| Remains | A restore fails if its moment expires before its first write, and so does an undo that cannot write its marker. |
| Full directory | The follower deleted every expired object before it wrote the catalog, which takes hours at 30 TB, and a `verify` that read one in between failed. It now tries the catalog first, and again after each deletion (`FullDirectoryStoresTheExpiryAsSoonAsItFits`). If no byte is free, one object is still missing for the time of one catalog write. Nothing can announce that in a store that takes no write. |
