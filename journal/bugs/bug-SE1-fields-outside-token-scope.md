# SE1: two request fields reach outside a token's prefixes

Model-written. Found by a model-written tester of 0.3.0.

**Symptom.** A token with prefixes that sent `undoVersion` stalled `backup undo` in its whole keyspace. A reader with prefixes learned whether and when any transaction of the keyspace had committed.

**Cause.** `undoVersion` writes the keyspace's shared fence, and no check named the field. A lookup by key returned the outcome of the name `KEYSPACE/` if the caller might have *sent* it, which a reader's empty write scope always passed.

**Fix.** `undoVersion` needs a writer without prefixes, as `backup undo` always did for `ListRestores`. That also covers the reserved undo ids. A lookup returns a transaction that did not mutate its key only to a token that may read the whole keyspace.

**The rule.** `TokenScopeTest` lists, from the descriptors, every field of every method that a token with prefixes may call. Each has a request that must be refused, or stands in the list of fields that select no key. A new field fails the test. `RoleTest` has the methods against the roles, and the lookup.

**Leads.**

- Forged page tokens: a token's range is checked like a request's. A snapshot's id has 31 random bits, so releasing another caller's snapshot needs its token.
- K14, aborting another office's function: that needs the right to write its outcome key, and its random id. Such a token could overwrite the records as well.
