# A re-created cluster acknowledges a resend whose write it does not have

Model-written. Found by a model that tested backup and restore. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/backup/recreated_cluster_confirms_missing_write.py`. No fix has been merged.

**Promises:** R8 ("in any cluster"; backup.md: "never reached this cluster: it runs again"), B1.

**Steps:** commit `office17-1`, a put of `north/vehicle/ABC123`. `backup create DIR north/license/`. Empty all nodes and controllers, and start them with the same `init` directory, which backup.md says to keep. Restore. Resend `office17-1`.

**Got:** committed, `DURABILITY_TWO_SITES`; the record is **absent**. **Expected:** it runs once.

**Repeats:** 3 of 3. Control (a cluster with another id): the record is written.

**Cause:** the restore copies all outcomes of the keyspace. `src/node/restore_guard.cc:135` clears their origin, because the cluster id is equal, and `src/cluster/restore_history.cc:22,42` then takes any such write outside the restored range as in effect. The feed's token tells the two clusters apart by `creation_micros` (`change_position.cc:46`); outcomes and `Restore.source_cluster_id` do not.

**Same mistake (by reading):** a full backup that is restored prefix by prefix, until the other prefixes begin; `GetTransaction`.
