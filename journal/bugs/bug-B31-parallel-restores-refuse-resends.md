Model-written.

# Concurrent restores refused valid resends, or confirmed a discarded commit

| | |
|---|---|
| Found by | A model that tested restores and transaction ids found the refusals. The confirmation was found by reading, and then shown on real processes. |
| Symptom | After concurrent restores of six prefixes of one backup, every resend got `failed_precondition`. With backups from both sides of a rollback, a resend was confirmed without its write. |
| Cause | A restore infers from an absent outcome that the backups which are already stored lack it. It listed those backups after reading the outcomes, and nothing kept the list valid until it wrote. |
| Rule | Of a backup that becomes stored and an outcome that is written, whichever comes second is responsible for the mark. |
| Fix | A restore lists the backups before it reads the outcomes. Each batch carries a hash of the list, which every owner checks while it holds the locks; after a refusal the restore compares again. It also compares again once its own backup counts as stored, before it writes a record. No outcome is marked for the backup that brings it. |
| Rejected | A second comparison alone: a restore's own copy hides whether the other backup had the outcome, and it may be killed first. A check on arrival alone: a batch can be delayed. One restore per keyspace at a time: an interrupted one would block the others. |
| Tests | `LookupsMatchTheAncestryInAnyOrderOfSteps` (1,000 seeds of concurrent and interrupted restores), `OutcomeIsNotMarkedForTheBackupThatBringsIt`, `OutcomeInTransitIsNotStoredAfterAnotherBackup`, `test_concurrent_restores_do_not_confirm_a_discarded_commit`. |
| Cost | A restore into another cluster reads both sides' outcomes twice, and at most once more for each backup that becomes stored meanwhile. `PutOutcomesRequest` and `Lock` gain a field. |
| Remains | [B35](bug-B35-parallel-restores-after-rollback.md), in the backup's own cluster. |
