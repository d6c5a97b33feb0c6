# C68: a helper reported invalid mutations without validating its reads

Model-written. Found by a model that tested the clients. Fixed.

**Shown.** Eight clients swapped two plates. After a torn read the function returned two mutations of one key, and 12 of 57 transactions failed with `invalid_argument`. A rerun of a committed move read an absent source, and got `TypeError` or `invalid_argument` instead of `already_exists`.

**Cause.** In all three clients, only a failure of the function itself started the round without mutations that validates the reads and finds an earlier commit. The encoder and the server refuse invalid mutations before either check.

**Fix.** An encoding error, `invalid_argument` or `permission_denied` of a round counts as a failure of the function. The round keeps its number, because no failed condition is stored under it. In the reproduction no swap gets `invalid_argument`, and both reruns get `already_exists`.

**Cost.** One more request before such an error. Like any failing function, it may end as `aborted` under contention, or as `unavailable` ([C66](bug-C66-unused-keyspace-stops-helpers.md)).

**Tests.** `TransactionHelperTest.*InvalidMutations*`, `test_invalid_mutations_are_validated_like_an_exception` and its TypeScript equivalent, and `test_rerun_with_a_forbidden_mutation_reports_the_earlier_commit`.
