# WA3: one failed add blocks a helper's transaction name

Model-written. Found by a model-written tester of 0.3.0, with the tutorial's program.

**Symptom.** After an add to a text record had failed, each repetition under that name got the same error for five days, although the record held an integer.

**Cause.** Each call of a helper starts at attempt 1. An identical request gets that attempt's stored error, and only a failed condition advanced the attempt.

**Options.** A header with the next attempt would not tell the helper whether the error is stored or new, and would need upgraded nodes. The node cannot tell a resend from a repetition.
But only attempt 1 can be old: if a later attempt is stored, attempt 1 gets `OUTCOME_CONDITION_FAILED` with `nextAttempt` instead.

**Fix.** In all four clients, a helper with the caller's id sends the same request once more as attempt 2 when attempt 1 gets `invalid_argument`. It works with nodes of 0.3.0.

**Test.** The conformance scenario `a_name_commits_once_its_failed_add_can_succeed`. **Cost.** One more request before such an error.
