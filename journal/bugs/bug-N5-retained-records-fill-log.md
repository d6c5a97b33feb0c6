# Retained records filled a commit log for a whole outage

Model-written. Found by a model that tested the core (`retained_records_fill_commit_log`). The fix of D7 had caused it.

**Symptom.** After two link cuts during uploads, a node refused every photo and every batch commit with "commit log is full" until the other site had caught up.

**Cause.** The log retained every record whose votes said `TWO_SITES`. Nearly all of them had committed after the cut, and were acknowledged with `TWO_DISK_GROUPS`.

**Fix.** An owner retains its own records only if it reported `TWO_SITES`. It does not know a former owner's replies, so for inherited records the votes still decide.

**Test.** `CommitLogDurability.L10RecordThatWasAcknowledgedInOneSiteIsNotRetained` fails without the fix. The reproduction passes on real processes.

**What remains.** If over 36 MiB of one log's records were acknowledged in two sites and not yet logged by their volumes when a site fails, its node refuses batch commits during the outage.
`CommitRouter::choose_log` could use another node's log then; that was not tried.

**Expected failure.** `OutageKnownIssueTest.LogWithRetainedRecordsIsExpectedToRefuseBatchCommits`.
