Model-written.

# A feed token was accepted in another history

| | |
|---|---|
| Found by | A model that tested backup, restore and upgrade. |
| Symptom | After a rollback from a copy, `backup follow` joined two histories: the backup lacked about 100 of 411 records, and had 50 discarded ones. |
| Cause | A position was an epoch and an index, and the rolled-back cluster issues the same ones again. |
| Fix | Each row of a lineage has a nonce: 32 bits of the owner's incarnation. A token carries it for each volume, and a mismatch expires the token. Rows and tokens of 0.2.0 have none, and match each other. |
| Rejected | A hash of the last entry needs a read per page, and that entry may be trimmed. |
| Tests | `ExpiresInAnotherHistoryWithTheSameEpochs`, `KeepsEachNonceWithItsRow`. |
| Cost | 4 bytes per lineage row, and 5.3 characters per volume in a token. |
| Remains | A cluster that is rolled back to release 0.2.0 runs that release's check. |
