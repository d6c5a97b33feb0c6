# A helper's rerun applied twice after one keyspace was restored into another cluster

Model-written. Found by a model that tested the clients.

**How it showed.** `ID.1` failed in `south`, and `ID.2` committed in `north`. After a restore of `north/` into another cluster, a rerun committed `ID.1` there.

**Cause.** A rerun reaches its commit through the earlier failures, and those were only in the keyspaces of their own rounds.

**Fix.** Before a later round runs, the node copies the earlier failures to each keyspace that it mutates and does not read. It skips that if the previous round's recent failure is there.

**The same kind.** A C++ function may change its conditions, which identified the transaction and located its outcomes. A rerun with other conditions that mutated another keyspace applied twice, without any restore.
The helper now sends `readKeys` whenever they differ from the conditions' keys.

[C48](bug-C48-released-failure-hides-later-commit.md) has the fix for a rerun that neither reads nor mutates a restored keyspace.

**Tests.** `test_helper_rerun_applies_once_after_one_keyspace_is_restored_into_another_cluster` and `RerunThatChangesItsConditionsAndKeyspaceFindsTheEarlierCommit`.

**Cost.** After a conflict, a round that mutates a keyspace that it does not read takes one more read, and one more commit if its keyspaces have changed.
