# C38: reader round hides commit

Model-written. Found by a model that tested the helpers' reruns.

**Shown.** After a reader's helper skipped a round, `GetTransaction` returned a failure for another office's commit, and a third office's first commit got `already_exists`.

**Cause.** `make_own_failure` stored a failure that claimed any key of its keyspaces. New in b0c2850.

**Fix.** Such a failure has no mutated keyspace, so lookups ignore it, and it counts only for helpers with the same read keys.

**Cost.** None. A reader's helper still stores it, and a helper with the same read keys then skips that round.

**Test.** `HelperRoundTest.SkippedRoundLeavesItsIdFreeForOtherRequests`.
