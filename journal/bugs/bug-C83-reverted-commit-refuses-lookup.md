# C83: a narrower token's reverted commit refuses a lookup

Model-written. Found by a model that tested the fixes of C80 and C81. The fix of C81 caused it, and it is **partly open**.

**Symptom.** A token for `north/a/` committed `receipt.1`, and a restore of `north/a/` or `north/` reverted it. A wider token's rerun then failed round 1. `GetTransaction` for that round gave `failed_precondition` instead of the failed condition.

**Cause.** `check_narrower_commit_visible` counted the commit as reverted only if the restores covered every keyspace.

**Fix.** `is_reverted_for_write_prefixes` checks only the keys that the commit can have mutated: its token's prefixes, in the keyspaces that it mutated.

**Open.** The lookup is still refused if the restores cover only part of those keys, because an outcome does not list its mutated keys. Resending the `Commit` returns the failure.

**Rejected.** Checking only the lookup's key. If a restore reverts that key between the `Commit` and the lookup of 0.2.0's helper, the helper would start another round and apply the commit's other mutations twice.

**Tests.** In `HelperRoundTest`, `RevertedCommitOfANarrowerTokenDoesNotRefuseALookup` fails without the fix. `PartlyRevertedCommitOfANarrowerTokenRefusesALookup` requires the refusal that prevents a second commit.
`CommitRevertedUnderOnePrefixOfItsTokenIsExpectedToRefuseALookup` is an expected failure.

**Cost.** No further read, and no change for an id that only one token uses.
