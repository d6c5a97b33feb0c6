# A one-key helper raised on a cached, outdated record

Model-written. Found by a model that tested the clients.

**How it showed.** After a refused commit the balance rose to 1,000, and every rerun with a corrected amount raised "the balance is 50".

**Cause.** The helpers did not validate a single record, even if it came from their cache.

**Fix.** All three skip the validation only for a record that this round has read.

**Tests.** `ErrorOnOneCachedRecordIsValidated`, and its Python and TypeScript equivalents.

**Cost.** See C19.
