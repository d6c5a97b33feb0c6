Model-written.

# Retention failed a running `backup verify`

| | |
|---|---|
| Found by | A model that tested the operator's tools. |
| Symptom | `verify` reported a missing object of an intact backup. A run that is longer than the base interval could never pass. |
| Cause | It used the catalog from its start, while the follower deleted expired bases and segments. So did `history`, and the warning about a missing segment. |
| Fix | After a failure they reload the catalog, and continue if its oldest base has expired. `verify` reads no base twice, and reads objects that are newer than its start only if all older ones expire. |
| Test | `VerificationSkipsExpiredObjectsButNotLostOnes`. |
| Cost | `verify` also reads the segments between periods, one at a time. |
| Remains | `undo` still fails if what it reads expires, because that may hold a part of the job; so does a restore whose moment expires before its first write. In a full directory the follower deletes objects before it writes the catalog, and a `verify` that reads one in between fails. |
