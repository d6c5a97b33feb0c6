Model-written.

# A mistaken start of 0.2.0 expired every polled feed token

| | |
|---|---|
| Found by | A model that tested the operator's tools. |
| Symptom | 0.2.0 ran for 15 s on converted disks. Afterwards `backup follow` got "has another history", and no moment was restorable until a new base. |
| Cause | A 0.2.0 node that reaches no copy still returns a page. Its token has the request's epochs and indexes, but not the field `nonces`. |
| Fix | A token packs each nonce into unused bits of its epoch and index. It uses `nonces` only from epoch 2^53 or index 2^42 on. |
| Failed attempt | One element of padding in the token made 0.2.0 nodes answer `unavailable`. But `backup follow` of 0.2.0 counts those elements, and would never start a base. |
| Rejected | Accepting absent nonces would accept a 0.2.0 token of a discarded history. |
| Test | `FeedTokenKeepsItsNoncesThroughAReleaseWithoutThatField`. |
| Cost | About 7 characters per volume in a token. After a rollback from a copy, 0.2.0 sees a future epoch in such a token: it returns no changes until its log reaches the index, and then expires the token. |
