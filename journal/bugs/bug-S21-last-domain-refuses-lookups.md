# S21: GetTransaction fails with one failure domain left

Model-written. A model that tested the core found it.

**Symptom.** If the last copy was not the former owner's, every `GetTransaction` timed out, although no write was pending.

**Cause.** `ReadOnlyOwner` dropped reads of outcomes, because commit logs index their pending records by mutated key.

**Fix.** Such a read requires that no commit log has a pending write or outcome for the volume, as a scan does.

**Cost.** None.

**Test.** `SingleDomainTest.NewOwnerServesOutcomes`, which failed without the fix. `L17OutcomeInACommitLogIsNotReportedAsAbsent` covers a pending outcome.
