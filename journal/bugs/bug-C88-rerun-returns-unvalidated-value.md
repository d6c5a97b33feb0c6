# C88: the rerun of a transaction function returns a value that no commit validated

**Fixed.** Found by a model's review of the helpers, and reproduced on a lab.

**Symptom.** A function reads a counter, adds 1, and returns the sum. Two calls with one transaction id returned 1 and 2, both as committed, while the counter stayed at 1. The next caller also gets 2.

**Cause.** A request gets the stored commit if it has the same mutations, and its conditions are then never checked. The helpers returned that commit with the value of the later run, which had read the commit's own write.

**Fix.** `CommitRequest.requires_same_conditions` makes the stored hash cover the conditions too, and all four function helpers set it. A rerun with other reads gets `already_exists`. It stores no further byte.
The keyed helpers return no value, and keep their rule.

**Rejected.**

| Option | Why not |
|---|---|
| The helper compares the commit's version with those that it read | It misses a deletion, which has version 0, and a stale copy. |
| A `GetTransaction` before each named commit | It costs a round trip, and a delayed request can commit after it. |
| Storing both hashes with each commit | 9 more bytes in every outcome cell. |

**Tests.** `TransactionFunctionTest.R5_*`, the planted bug `r5_rerun_with_other_reads_gets_the_commit`, and the conformance scenario `a_rerun_gets_the_commit_only_with_the_same_reads`.

The same review found that the Java helper passed on an `AssertionError` without validating the reads that caused it. It now treats one as an exception.
