# C77: 0.2.0's helper applies again if a failure is stored between its Commit and its lookup

Model-written. Found by a model that tested the fixes of C73, C74 and C75.

**Symptom.** Run 1 committed `receipt.1` in south. The rerun mutated north and got `already_exists`. An office's request under `receipt.1` then failed its condition in north. The helper's `GetTransaction` returned that failure, and round 2 committed.

**Cause.** `judge_unnumbered_round` checked whether the lookup would return a failure at the time of `Commit`, but the lookup runs later.

**Same mistake.** A lookup prefers the outcome that mutated its key. So another office's later failure also hid a commit in the same keyspace that had mutated only other keys.

**Fix.** `Commit` answers `already_exists` only if the lookup returns a commit that mutated the key, or that has the caller's prefixes. Otherwise it answers `failed_precondition` with the commit's version.
For the caller's own commit, `check_own_commit_visible` refuses a lookup that would return another token's failure, and the helper reports `unknown`.

**Tests.** `ReleasedHelperIsRefusedForItsCommitInAnotherKeyspace` and `FailureBetweenAReleasedHelpersCommitAndLookupDoesNotHideItsCommit` in `HelperRoundTest`, and `regression.released_rerun_skips_commit_after_lookup` on real processes. All fail without the fix.
`ReleasedHelperIsRefusedForACommitThatItCannotLookUp` required `already_exists` in one case whose lookup finds nothing, and now requires the refusal.

**Cost.** No further read. A changed request with `resendMayChangeConditions`, no `roundNumber` and a used id that ends in `.N` gets `failed_precondition` instead of `already_exists` in those cases.
If the lookup finds nothing, 0.2.0's helper used to report `unknown` ([C39](bug-C39-released-helper-cannot-look-up-commit.md)).
