# C35: a wider token hides its commit

Model-written. The model that fixed C34 found it.

**Shown.** A token for one keyspace committed, and was replaced by a wider one. The rerun, which read only other keyspaces, passed on its function's error.

**Cause.** The first token's outcome is only in its keyspace, and a round without mutations queried only the keyspaces that it read.

**Fix.** Such a round queries every keyspace that its token may write. The rerun gets `failed_precondition` with the commit's version.

**Cost.** A function's error that needs validation waits for one volume of each of those keyspaces, also at the other site. A token for one keyspace is not affected.

**What remains.** If the wider token's rerun has mutations, and neither reads nor mutates the first token's keyspace, it applies again. A fix would make every round depend on every keyspace.
Its expected failure is `WiderTokensRerunInAnotherKeyspaceIsExpectedToApplyAgain`.

**Test.** `HelperRoundTest.WiderTokenFindsTheCommitOfATokenForOneUnreadKeyspace`.
