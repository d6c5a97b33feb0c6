# C75: concurrent first calls fail although a URL works

Model-written. Found by a model that tested the fixes of C35, N8 and C67.

**Symptom.** 40 of 60 concurrent calls of a new Python or TypeScript client failed.

**Cause.** An attempt at the probed URL needs a token of the retry budget.

**Fix.** An attempt is free if its URL answered the probes, while those in flight have no handshake and answered none. The C++ client, and so the command, already treated that as failover.

**Rejected.** A free attempt whenever a probe selected its URL. That misses a live URL which is next in turn anyway. And an overloaded node answers probes but defers handshakes, so clients would add handshakes without a budget.

**Tests.** `test_failover_to_the_url_that_answers_needs_no_retry_token` and "a new client finds the only URL that is not silent" fail without the fix. `ConcurrentFirstCallsFindTheOnlyReachableNodeWithAnEmptyBudget` checks C++.
In `regression.concurrent_calls_ignore_live_url`, on real processes, the failed calls fell from 40 of 60 to 0.

**Cost.** None: such a call has no other attempt at a live node.
