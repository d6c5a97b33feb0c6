# LD8: a controller from before 0.3.0 gives a new keyspace the ids of split children

Model-written. Found by a model-written tester of upgrades.

**Symptom.** The release of 160e5a6 was started by mistake on upgraded data with a split, and accepted `keyspace add`. Back on 0.3.0, an export returned 53 of that keyspace's 100 acknowledged records, and the next split lost 75.

**Cause.** Only disks are marked with the new format. The old controllers know no splits, and numbered the keyspace's volumes after the last initial volume. The new release took those children for the keyspace's volumes.

**Options.** Locking the old controllers out would be the root fix. But 160e5a6 and 0.3.0 check the supervisor's state, the etcd keys and the rows alike, so whatever stops one also stops the rollback to the other.
Renumbering whenever the ids overlap would orphan the records that 0.3.0 may have stored there.

**Fix.** The first revision of a new controller gives such a keyspace unused ids, if no disk has come up since it was added. The old release cannot open the disks, so the keyspace is then empty.

**Remains.** A cluster that has served such a keyspace under 0.3.0 is left as it is. Its status has stayed `STARTING` since, and it needs a restore into a new cluster.

**Test.** `ControllerTest.KeyspaceWithTheIdsOfAChildIsRenumberedUnlessItHasServed`.
