Model-written.

# Backups and restores stayed on an isolated site

| | |
|---|---|
| Found by | A model that tested the operator's tools. |
| Symptom | While North was cut from South and the witness, `backup create`, `restore` and the follower's base never finished, although South served. |
| Cause | An isolated node reaches the owners in its outdated map, so it waited for them until the deadline, and then answered busy. It also reported a snapshot that its copies lacked as expired. A client fails over after neither. |
| Fix | A node whose map is unconfirmed answers `unavailable` if a snapshot has not opened within 1 s or a request has waited one lease for the confirmation, and instead of a busy or expired scan or a refused admission of batch and report work. |
| Test | `PartitionedScanFailsOverFromAnIsolatedSite`. |
| Cost | Each page still asks the isolated node first, and `AuditTransfer` may wait there for its whole timeout. While no node can confirm its map, these errors arrive as `unavailable`, after the call's timeout. |
| Later | In that test, the snapshot of `north/` opened in 1 s, but each page took 6 s. Pages take under 100 ms since about 48cc196, which keeps affine calls off a lost site; that commit was not isolated as the cause. |
| Its test | `ScanKnownIssueTest.PagesDoNotWaitForAnIsolatedNode`. |
