# C30: helper skips restored round

Model-written. Found by a model that tested restores and transaction ids.

**Severity:** wrong answer (applied twice); remainder of C21. Needs a function whose mutated keyspace depends on what it reads.

**Promise:** K5, G11, R8.

**Shown:** the helper reads north/. Only south/ is restored, with the failure of `ID.1`. A run whose round 1 mutates south/ skips to `ID.2`, which mutates north/ only and commits.
The rerun mutates north/ in round 1, finds no `ID.1` there, and commits again.

**Cause:** `run_after_failed_rounds`, src/node/restore_guard.cc:368-375, assumes that every failure is in the keyspaces read. A failure that a restore brought is not, and `skip_failed_rounds` does not copy it.

**Fix and cost.** Those of [C29](bug-C29-helper-skips-round-of-other-office.md). The fix also covers the failure of a helper that read other keys and mutated the same keyspace.

**Test.** `HelperRoundTest.RoundsSkippedForRestoredFailuresStayFailed` and `RoundSkippedForAnotherHelpersFailureStaysFailed`.
