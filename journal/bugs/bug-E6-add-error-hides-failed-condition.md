# An add's error hid a failed condition

Model-written. Found by a model that tested transactions and scans (`add_error_hides_failed_condition`).

**Symptom.** A commit with a false condition in one volume and an add to text in another got a stored `invalid_argument`, which the helpers do not retry.

**Cause.** The first refusing vote decided the outcome, while other volumes' conditions were unchecked.

**Fix.** A volume whose add fails keeps its locks, and votes with the error. Once every volume has voted, the same attempt stores the error, and its decisions drop the mutations.
Checking the conditions in a second attempt was rejected: the error and the conditions would hold at different moments.

**Tests.** `FailedCheckTest.FailedConditionOutranksAnEarlierTypeErrorOfAnotherVolume` fails without the fix; `OverflowIsStoredAndAppliesNoMutation` covers the dropped mutations. The reproduction passes on real processes.

**Cost.** A failing add holds its transaction's locks for as long as a commit does.
