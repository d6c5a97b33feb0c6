# K8: `transaction abort` succeeded beside a plain commit with that id

Model-written. Found by [a model-written check](../measurements/exactly-once-check-09c68b7.md).

**Symptom.** `put KEY VALUE --transaction-id X` committed, and `transaction abort X --outcome-key KEY` then succeeded. An operator who took the key for the outcome key would charge again.

**Cause.** A commit without an outcome key has the name `KEYSPACE/`, and the abort read only the name `KEY`.

**Fix.** If its token may write the whole keyspace, an abort also reads `KEYSPACE/`. If a commit there has a write to `KEY` in effect, and the token could have sent it, the abort stores nothing. It fails with `failed_precondition`, and names that commit's outcome key.
It does not return the commit, which may be another transaction.

**Cost.** One more read per abort, which then also needs that cell's volume.

**Limit.** The abort ends only its own name, so a plain commit that is still in transit can commit afterwards. Ending `KEYSPACE/` too would abort every other office's transaction with that id, and making a plain commit check a name per key would add a lock to each mutation.

**Test.** `TransactionNameTest.AbortIsRefusedIfItsIdHasWrittenTheKeyUnderAnotherName`.
