# A helper's rerun said "insufficient funds" about a debit that had committed

Model-written. Found by a model that tested the clients.

**How it showed.** A debit of 80 from 100 committed. The rerun in a new client read 20, its function raised, and the helper passed that on.

**Cause.** After an exception no helper asked about its id, and a node ignored the id of a commit without mutations.

**Fix.** A round without mutations follows the stored rounds like any other, and gets `already_exists` for a commit that is in effect. The node looks in the keyspaces read and those just restored from another cluster, or in the only one that the token may write.
An outcome counts if its helper read the same keys, and its token could write all of the caller's prefixes or all of those keys. The helpers send such a round after every exception, unless they generated the id and read one key.

**Rejected.** The same answer for a function that returns no mutations: 0.2.0 documents that as the way to recognize an earlier write.

**What remains.** The function's error is still passed on if 0.2.0 stored the commit, whose outcome lacks the keys read;
if a C++ function set `omits_condition_keyspaces` and mutated no keyspace that it read; or if the rerun's token has more prefixes than the first, which could not write all the keys read.

**Tests.** `RerunWhoseFunctionFailsReportsTheEarlierCommit`, its Python and TypeScript equivalents, and `test_helper_whose_function_raises_reports_only_the_commit_of_its_own_office`.

**Cost.** A function's error under a chosen id takes one more call, and needs the id's volume. After a restore of some keys such a rerun gets `failed_precondition`, as in C12. For a day after a restore from another cluster, that error also needs the restored keyspaces.
