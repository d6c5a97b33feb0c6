# A large outcome made a backup unrestorable

Model-written. Found by a model that tested backups (`backup/large_outcome_blocks_restore`).

**Symptom.** After a commit of 9,000 `returnValue` adds with long keys, every restore into a new cluster failed with "the outcome is too large".

**Cause.** An outcome holds the key of every result, up to about 10 MB, and `PutOutcomes` applied the 8 MiB limit of a value to it.

**Fix.** Only the request's limit of 16 MiB applies. A restore sends its batch once that has 512 KiB, so the largest outcome fits.

**Test.** `ApiServiceTest.AcceptsARestoredOutcomeWithTheMaximumOfResults`; without the fix, validation refuses its request. The reproduction passes on real processes.

**Cost.** None.
