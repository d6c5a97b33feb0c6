# A commit log's limit did not bound its records

Model-written. Found by a model that read the code.

**Symptom.** By reading: during a stall, 48 MiB of charges could stand for more than the 64 MiB of the message that must hold a log's records, which blocks every takeover.

**Cause.** The charge of a record omitted the keys of failed conditions and an error's text, and counted results once for all keyspaces.
An attempt reserved nothing for its results, and nothing at all to store a failure. A volume's credit omitted outcomes.

**Fix.** Attempts and records are charged every stored copy of every field of the outcome, and a volume's credit counts it.
A batch record can now exceed the 24 MiB of its class, so only 16 MiB of it must fit there, and all of it in the 48 MiB.

**Tests.** `TransactionPlanTest.RecordEstimateCoversEveryCopyOfEveryVariableField` and `CommitLogSpace.L11ResultsAreChargedBeforeTheirRecordIsAppended` fail without the fix.
`LargeOutcomeTest.LargestBatchRequestCommitsWhileTheLogHoldsOtherRecords` covers the class's limit, and passed before.

**Cost.** A failed condition may wait for space in the log. One large batch record can take part of the half that is reserved for counters.
