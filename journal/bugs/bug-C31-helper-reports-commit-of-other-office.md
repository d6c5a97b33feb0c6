# C31: helper reports commit of other office

Model-written. Found by a model that tested restores and transaction ids.

**Severity:** wrong answer. No fault. New in 85cd96f (by reading).

**Promise:** K5; deployment.md: "offices with their own prefixes cannot take each other's ids".

**Shown:** offices a and b may write `north/stock/` and their own prefix. a takes the last plate as `order-17`. b's first `order-17` raises "out of stock", and gets `already_exists`: "an earlier run committed".
b has no write, and the same call commits after a delivery. `GetTransaction` by b with the shared key also says `COMMITTED`, which deployment.md may allow.

**Cause:** src/node/restore_guard.cc:58 counts any token that could write the keys read.

**Fix.** An outcome records only its token's prefixes, so both answers were guesses. A round without mutations gets `already_exists` only if those prefixes cover the caller's. If they merely overlap, it gets `failed_precondition` with the commit's version.

**Cost.** That refusal replaces the function's error for the second office, and `already_exists` for a wider token or one without prefixes. `GetTransaction` is unchanged.

**Test.** `HelperRoundTest.CommitOfAnOverlappingTokenIsNeitherClaimedNorHidden` and `WiderTokenFindsTheCommitOfTheTokenThatItReplaced`.
