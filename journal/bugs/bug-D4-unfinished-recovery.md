Model-written.

# A forced recovery fenced the other members before it had a map

- **Found** by models that tested operations and aging (`operations/recover-never-finishes`, `aging/recover_on_damaged_database`).
- **Cause:** the generation was announced first. If the map was then too old or unreadable, its only holders were already fenced.
- **Fix:** the map is read from a copy of the member's data or from a node, and the generation starts only once it is on disk.
- **Tests:** `ForcedRecoveryWithoutTheLatestMapChangesNothing` and `ForcedRecoveryOnADamagedDatabaseUsesTheMapOfANode`; neither was run without the fix. Both reproductions pass.
- **Cost:** space for one copy of etcd's data, and at least one node must report. A recovery that 0.2.0 left unfinished may have to be run again; that path is untested.
