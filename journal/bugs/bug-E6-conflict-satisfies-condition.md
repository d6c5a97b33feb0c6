# A conflict satisfied its condition

Model-written. Found by a model that tested earlier suspicions (`conflict_satisfies_condition`).

**Symptom.** The failed condition "absent" was reported with a conflict of version 0, if the record was deleted before a resend, or a large one before the first reply.

**Cause.** The outcome stored only keys, and the reply read them again.

**Fix.** The outcome also stores the version that failed and the one that was required. If the current record has the required version, the reply has the failed version and no value.
Storing values was rejected: an outcome is copied to other keyspaces and their backups, and outlives a deletion. The audit's exemption is gone, and it now checks every report.

**Tests.** `FailedCheckTest.ResendReportsTheVersionThatFailedIfTheRecordNowSatisfiesTheCondition` and `FirstReplyReportsTheVersionOfALargeRecordThatWasDeletedAfterTheCheck` fail without the fix. The reproduction passes on real processes.

**Cost.** A conflict can have a version and no value. Outcomes that 0.2.0 stored are reported as before until they expire.
