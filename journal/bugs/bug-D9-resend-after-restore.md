Model-written.

# A resend after a restore was confirmed without its write, or ran twice

Found by models that tested backups and aging.

The rule: a write is in effect if its record derives from a state that includes it. A resend gets its outcome if all its writes are in effect, runs once if none is, and is refused otherwise.

| Reproduction | Cause | Fix |
|---|---|---|
| `keep_restore_applies_delete_twice` | Every delete in the range counted as reverted. | A restore with `keep` records up to 100 written and 100 kept keys. Beyond that the resend is refused. |
| `stale_node_confirms_reverted_resend` | The node judged by its own map. | An outcome is judged after a read whose reply requires the owner's map revision. A restore waits for every owner. |
| `recreated_cluster_confirms_missing_write` | A cluster was identified by its id. | Backups, restores and outcomes carry `creation_micros`. A backup of 0.2.0 is attributed by its version. |
| `reverted_payment_is_committed_again` | Restores expired before the outcomes did. | Restores are dropped only for size, and leave a summary that refuses. |

Tests: `RestoreModelTest` (1,000 seeds), `RestoreGuardTest`, the simulator's `RestoreTest`, and `test_restore_resends.py`. The reproductions failed on d791b1c, and pass with the fix. The new tests use new interfaces, and were not run against the old code.
The model found a mistake in the first attempt: a gap that expiry left in one keyspace's slots blocked a resend.

Cost: a resend reads its outcome in two more round trips, and `GetTransaction` in one more. An outcome has 13 to 15 more bytes. The map and each segment keep up to 16 KiB of old restores.
Restores that 0.2.0 has already dropped stay unknown.
