# K14: an abort of `KEYSPACE/` ends another office's function

Model-written. Found by [a model-written check](../measurements/exactly-once-check-09c68b7.md). It is open. No fix was built.

**Symptom.** North's token may write `north/` and `state/`, and aborts the id X under `state/`. South's function with that id and the default outcome key writes to `state/`, and gets `OUTCOME_ABORTED`. The answer is true, and a function with an explicit outcome key is not affected.

**Cause.** Such a function also has the name `state/`, so that a plain resend finds it.

**If both tokens have the same prefixes, no fix is possible.** North's abort is then the same request as South's own abort of that function, which must end it.

**Otherwise** the abort could store its token's prefixes, and a function outside them could skip the name. That was rejected, because it risks a wrong answer to avoid a true refusal:

- South's own later abort of `state/` must widen the prefixes, and then search the keyspace for a commit that skipped the name.
- A node of 0.3.0 would confirm that abort without doing either, so the fix needs a feature level.
- A restore must merge the prefixes of two aborts.

It would remove no privilege: North can also take the name with a plain commit.

**Test.** `AbortOfAKeyspaceNameIsExpectedToEndAnotherOfficesFunction`.
