# A helper's rerun stayed unknown

Model-written. Found by a model that tested the clients.

**How it showed.** `clients/helper-rerun-stays-unknown`: every rerun ended with "its lookup failed: not found".

**Cause.** The helper looked the earlier outcome up only in the keyspace of its first mutation.

**Fix.** All three helpers look in each keyspace of the round.

**Tests.** `RerunThatMutatesOtherKeyspacesFindsTheEarlierCommit`, and its Python and TypeScript equivalents. The new tests failed without the fix. The reproduction and its control each passed once afterwards.

**Cost.** Up to one lookup per keyspace, after `already_exists` only.
