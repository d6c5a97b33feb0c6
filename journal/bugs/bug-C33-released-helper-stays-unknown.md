# C33: the helper of 0.2.0 stays unknown

Model-written. Found by a model that tested the clients.

**How it shows.** Round 1 of 0.2.0's helper fails its condition with mutations in `north`. A rerun mutates `south`, and ends in `unknown` until the outcome expires. It commits on 0.2.0's nodes.

**Cause.** The rerun has no `roundNumber`, so it gets `already_exists`. Its `GetTransaction` with a key in `south` then finds nothing.

**Fix.** A helper's request gets the stored failure itself if a lookup by its first mutation's key would not return it.

**Cost.** None. After a commit that mutated only other keyspaces, that helper still ends in `unknown`, and applies nothing.

**Test.** `HelperRoundTest.ReleasedHelperGetsAFailureThatItCannotLookUp`.
