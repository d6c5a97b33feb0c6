# An add that never committed caused a stored overflow

Model-written. Found by a model that tested transactions and scans (`false_overflow_from_aborted_add`).

**Symptom.** An add of 2,000,000 to an absent record got a stored overflow error, because a concurrent add of almost 2^63, whose condition was false, held the same lock.

**Cause.** The check counts the undecided adds of the same sign, and its failure was final. It also ignored an acknowledged subtraction whose decision had not arrived.

**Fix.** A failed check only makes the coordinator try again with exclusive locks for its adds. An error then rests on the record alone.

**Tests.** `FailedCheckTest.AddThatNeverCommitsCausesNoOverflow` and `AcknowledgedSubtractionPreventsAnOverflow` fail without the fix. The reproduction passes on real processes.

**Cost.** Adds near the end of the range run one at a time.
