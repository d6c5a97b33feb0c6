# `GetTransaction` said that a failed transaction had committed

Model-written. Found by a model that tested the core.

**How it showed.** An office's commit failed its condition, a token without prefixes then committed under the same id, and the office's lookup returned that commit. The reverse happened too.

**Cause.** The fix for E15 let both use the id, but a lookup never excluded the outcome of a token without prefixes, nor preferred it for such a caller.

**Fix.** A lookup chooses one token among those that could write its key: one whose request may have mutated the key, and then the caller's. For that, an outcome of a token with prefixes, or after the first slot of a chain, has a 64-bit Bloom filter of its keys.

**Rejected.** Preferring the caller's token alone: an operator who looks up an office's key would get the outcome of a central job.

**Ties.** If both requests mutated the key, or one has so many keys that its filter matches, a third token got the commit. A lookup names no token, so `check_single_sender` now refuses it with `failed_precondition`.
If no request committed, it still returns a failure, which the helper of 0.2.0 needs to start its next round. The test is `LookupByAThirdTokenDoesNotChooseBetweenTwoRequests`.

**Test.** `test_lookup_returns_the_outcome_of_the_token_that_mutated_its_key` and `test_lookup_ignores_an_earlier_token_that_did_not_mutate_its_key`.

**Cost.** 9 bytes in such an outcome.
