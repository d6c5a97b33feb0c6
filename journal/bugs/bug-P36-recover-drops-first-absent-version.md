# P36: a recovery committed a record that a snapshot had omitted

Model-written. A lead from a model's review, confirmed in the simulator but not on real processes.

**Symptom.** The last working disk lacks an unacknowledged commit, and serves a scan. `controller recover` continues from an earlier revision, and that disk is declared lost. The commit then took effect below the scan's version.

**Cause.** Only the lost revisions had the commit log's `first_absent_version`.

**Fix.** The map outline has each such version and its epoch. The merge adds it to the history, as a configuration without members if that epoch is lost. Like the rest of the outline, it needs a returning node that applied the revision.

**Cost.** Nodes rewrite their outlines when a commit log gets such a version.

**Tests.** `SingleDomainRecoveryTest.DiscardsARecordThatTheLastCopyLackedInLostRevisions`; `OutlinePlanner.MergesTheFirstAbsentVersionOfAnAddedCommitLog`.
