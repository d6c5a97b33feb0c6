# N32: a reader's lookup chose between two tokens' outcomes

Model-written. Found by a model that tested the fixes of C35, N8 and C67.

**Symptom.** An office's failed request was reported as committed, and the reverse.

**Cause.** `is_own_outcome` took every token without write prefixes, readers too, for the sender of an outcome without prefixes.

**Fix.** A token that cannot write is never that sender. The first fix covered only readers without `--prefix`. A model that tested the
clients then showed the bug for a writer that has only `--read-prefix`, and for a reader with the office's `--prefix`; both are fixed.

**Test.** `regression.reader_lookup_returns_wrong_outcome`, on real processes.

**Cost.** That lookup gets `failed_precondition`.
