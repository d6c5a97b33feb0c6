# Helpers of two sites refused each other's ids

Model-written. Found by a model that tested the clients.

**How it showed.** North and South both read `state/fee` under `receipt-000001`, and South's first run got `already_exists`.

**Cause.** Since the fix for E2, a helper also stored its outcome in the keyspaces that it only read, and any request there saw it.

**Fix.** Such an outcome records a hash of the keys read, and the mutated keyspaces. It counts only for a request that mutates a common keyspace, or for a helper that read the same keys, which is a rerun. Any other request runs in the next slot of the id's chain. A token that may write only one keyspace uses the id only there, since all its rounds meet in that keyspace.

**What remains.** Two helpers with the same id and exactly the same keys, whose tokens may write several keyspaces, are one transaction, as `docs/clients.md` defines a rerun. Running the second could apply a transaction twice.

**Tests.** `TransactionsThatMutateDifferentKeyspacesMayShareAnId`, `HelperDoesNotUseUpItsIdInAKeyspaceThatItOnlyReads` and `test_helpers_of_two_keyspaces_may_share_an_id`.

**Cost.** 20 more bytes in a helper's outcome. Sharing an id costs one more commit.
