# A changed request got another's outcome

Model-written. Found by a model that tested transactions and scans (`changed_request_gets_stored_outcome`).

**Symptom.** A request with `resendMayChangeConditions` and a false condition got `OUTCOME_COMMITTED` from a request with the same mutations and neither flag nor conditions, and the reverse.

**Cause.** The flag left the conditions out of the request's hash, and was not stored itself.

**Fix.** The outcome stores a `ConditionMode`. Hashing the flag was rejected, because resends would no longer match the outcomes of 0.2.0.

**Tests.** `FailedCheckTest.ConditionsAreIgnoredOnlyIfBothRequestsAllowIt` tries all 16 pairs, and fails without the fix. The reproduction passes on real processes.

**Cost.** Two bytes per outcome. Outcomes that 0.2.0 stored are compared as before until they expire.
