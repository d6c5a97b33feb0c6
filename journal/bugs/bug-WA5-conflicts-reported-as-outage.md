# WA5: conflicts are reported as an outage, and the C++ error truncates the outcome key

Model-written. Found by a model-written tester of 0.3.0.

**Symptom.** Of 40 functions that conflicted until their timeout, 8 got `aborted`, 23 `unavailable` and 9 an unknown outcome. The C++ message held only 100 bytes of the outcome key.

**Cause.** A rerun started with whatever time was left, and its request's timeout became the call's error. The message used `quote_text`.

**Options.** Estimating a run's duration from the previous run would abort a slow function that still fits, and a failover would inflate the estimate. Renaming every late error to `aborted` would hide a real outage, and cannot apply to an unknown outcome.

**Fix.** After a conflict, a helper starts no request in the last tenth of its timeout, and fails with `aborted` instead. An error of a request that had at least that long is reported as it is. The message has the whole key.

**Remains.** A commit that needs over a tenth of the timeout, as with a 200 ms link and the default 3 s, can still end in a timeout after many conflicts. That reply is true.

**Tests.** The conformance scenario `a_rerun_that_lacks_the_time_for_a_request_is_aborted`; `ClientTest.UnknownOutcomeOfATransactionNamesItsGeneratedId`. **Cost.** A contended transaction has 10% less time for reruns.
