# C81: 0.2.0's helper applies again after its token is widened

Model-written. Found by a model that tested the fixes of C76, C77 and C78.

**Symptom.** A token for `north/a/` committed `receipt.1`. The rerun, with a token without prefixes, got `already_exists`. Before its lookup, an unrelated request of a token without prefixes failed a condition under `receipt.1`.
It mutated the same key, and one outside `north/a/`. The lookup returned that failure, and round 2 committed.

**Cause.** The fix of [C77](bug-C77-released-rerun-skips-commit.md) assumed that no later failure hides a commit that mutated the key. Among outcomes that mutated the key, a lookup prefers the one with the caller's prefixes.

**Fix.** `check_narrower_commit_visible` refuses a lookup of a round that would return the caller's failure although a narrower token's helper has mutated the key. The helper then reports `unknown`.
A helper whose own round failed gets that failure from `Commit`, so it needs no lookup.

**Test.** `HelperRoundTest.OwnFailureBeforeAReleasedHelpersLookupDoesNotHideANarrowerTokensCommit`, which fails without the fix.

**Cost.** No further read. The sender of the failed request must resend it, or look it up by a key that the commit did not mutate.

**Rejected.** Answering `already_exists` only for a commit with the caller's prefixes. That refuses every changed rerun with a wider token. Release 0.2.0 stored no prefixes, so it also refuses reruns with an unchanged token after the upgrade.
