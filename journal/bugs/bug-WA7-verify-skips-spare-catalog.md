Model-written.

# `backup verify` passed a damaged spare catalog, and the spare was outdated (WA7)

A model-written tester found the first row, and read the others.

| Symptom | Cause | Fix |
|---|---|---|
| `verify` exited with 0 although `spare-catalog` was damaged. | Snapshots and continuous backups had a verifier each, and neither read it. | One verifier, which goes through `kObjectKinds`. |
| A repair from the spare revived revoked tokens. | The spare changed only with the bases. | It also changes with the configuration. |
| A failed write of the spare was ignored. | | `create` fails, and its rerun writes the spare. The follower says so, and deletes nothing until the spare is current. |
| A delayed writer could replace a later spare. | It read the catalog before the spare. | It reads the spare first, and replaces only that version. |

**Rejected.** Failing the follower's step: one unwritable object would stop all bases. Failing `verify` for a continuous backup's spare that is merely older: a follower that is killed between its two writes leaves one, and nothing is lost. That gives a warning.

**Tests.** `RepositoryTest.VerificationFindsEachDamagedOrMissingObject` damages and deletes every file of both kinds of backup. `SpareCatalogHasTheLatestConfiguration`, `UnwritableSpareCatalogIsReportedAndStopsOnlyDeletions`.
