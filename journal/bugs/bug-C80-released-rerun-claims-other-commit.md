# C80: 0.2.0's helper reports another office's commit as its own

Model-written. Found by a model that tested the fixes of C76, C77 and C78.

**Symptom.** Offices A and B may both write `north/stock/`. A's round `ID.1` failed its condition, and B committed its own `ID.1` with a shared key.
A's rerun, whose first mutation had that key, raised `already_exists` with B's version, although A had committed nothing. If A had committed `ID.1` with other keys, the error also named B's version.

**Cause.** After `already_exists`, that helper calls `GetTransaction` with its first key, and a lookup prefers the outcome that mutated its key.
`judge_unnumbered_round` predicted the lookup from a chain in which B's commit was hidden, and accepted any commit as its result. B can also commit between the two calls.

**Fix.** `check_own_round_visible` refuses a lookup that would return another token's commit of a round for which the caller's helper has an outcome.
`Commit` evaluates the same check on the whole chain. If the lookup would be refused, it returns the helper's failed condition directly, or `failed_precondition` with the version of a commit; see [C84](bug-C84-rerun-names-other-offices-version.md) for which one.
It also answers `failed_precondition` if the lookup would return a commit whose token could not have sent the request.

**Tests.** `ReleasedHelpersFailedRoundIsNotReportedAsAnotherOfficesCommit`, `ReleasedHelpersCommitIsNotReportedWithAnotherOfficesVersion` and `ReleasedHelperWithAWiderTokenDoesNotGetAnotherOfficesVersion` in `HelperRoundTest`. All fail without the fix.

**Cost.** No further read, and no change for an id that only one token uses. If B commits between the two calls, the helper reports `unknown`, and its next run gets one of the answers above.
A changed `Commit` that looks like such a round, with the same token and read keys, gets its id's stored failure instead of `already_exists`.
