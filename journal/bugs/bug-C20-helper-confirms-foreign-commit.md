# A helper's `already_exists` named an unrelated commit

Model-written. Found by a model that tested the clients.

**How it showed.** Two helpers shared an id and mutated different keyspaces. A rerun of the first got the second's version, even if the first had failed on an add.

**Cause.** The helpers fetched the version with `GetTransaction`, which has no request by which to tell a rerun's outcomes from others.

**Fix.** The node that judges the round names the commit's version in its error, or returns the stored failed add. The helpers' lookups and the unreleased `mayBeConditionKey` are gone,
and with them `test_failed_lookup_of_an_earlier_run_is_unknown`.

**Test.** `RerunDoesNotReportTheCommitOfAnUnrelatedHelper`.

**Cost.** None.
