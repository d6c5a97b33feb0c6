# Retained records filled a commit log for a whole outage

Model-written. Found by a model that tested the core (`retained_records_fill_commit_log`). The fix of D7 had caused it.

**Symptom.** After two link cuts during uploads, a node refused every photo and every batch commit with "commit log is full" until the other site had caught up.

**Cause.** The log retained every record whose votes said `TWO_SITES`. Nearly all of them had committed after the cut, and were acknowledged with `TWO_DISK_GROUPS`.

**Fix.** An owner retains its own records only if it reported `TWO_SITES`. It does not know a former owner's replies, so for inherited records the votes still decide.

**Test.** `CommitLogDurability.L10RecordThatWasAcknowledgedInOneSiteIsNotRetained` fails without the fix. The reproduction passes on real processes.

## Records that must be retained

**Symptom.** If over 36 MiB of one log's records were acknowledged in two sites and not yet logged by their volumes when a site failed, its node refused every batch commit during the outage.

**Cause.** Retained bytes beyond their reserve of 12 MiB counted in full against the 24 MiB of batch work, although the log has 48.

**Fix.** Batch work gets half of the room that the retained records leave. A log that was full when the site failed thus still takes batch commits of 6 MiB. Forwarding to another node's log was not needed for that.

**Cost.** Counters then have only the other half to themselves. A batch commit above the first half is still refused at that node.

**Test.** `RetainedRecordTest.LeaveRoomForBatchCommitsAndCounters` is the former expected failure.
