# A token with prefixes used up another office's transaction id

Model-written. Found by a model that tested earlier suspicions (`prefix_token_takes_foreign_id`).

**Symptom.** One office committed under another's next id, and that office's commit got `already_exists`. Its lookup returned the first office's outcome.

**Cause.** Ids were scoped by keyspace only.

**Fix.** An outcome stores the write prefixes of its token, and uses the id only for requests whose mutations all lie within them. Any other request runs in the next slot of the id's chain,
as a replay after a restore does. A lookup prefers the outcome of the caller's prefixes, and ignores those whose token could not write its key.

**Rejected.** An id space for each token: a resend with a rotated token, or an operator's lookup, would miss the outcome, and so would every resend across the upgrade.

**Test.** `TokenTest.test_token_uses_an_id_only_for_its_own_prefixes` fails without the fix. The reproduction passes on real processes.

**Cost.** The prefixes, up to 256 bytes, in each outcome of such a token. A commit under an id that another office has used takes two further transactions, and the feed shows its id with a run number.
Tokens still share ids for requests that both could have sent, and with the outcomes that 0.2.0 stored.
