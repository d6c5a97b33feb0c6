Model-written.

# A verified backup could not be restored

Found by models that tested backups and aging.

| Reproduction | Cause | Fix | Test |
|---|---|---|---|
| `restore_fails_under_clock_skew` | `PutOutcomes` took its transaction id from the clock, and a rerun skipped nothing. | Conditions replace the id. A rerun compares executions, not bytes. | `RestoreModelTest` stores cells only for commits without an id. |
| `restore_history_blocks_restore` | Each restore nested its source's history. | One list holds each restore once, and summarizes beyond its limit. | `SourceHistoryIsStoredOnce` |
| `long_restore_is_forgotten` | An unfinished restore expired. | It stays until a finished one covers it. | `SummarizedRestoreRefusesResendsAndUnfinishedOneStays` |

The reproductions failed on d791b1c, and pass with the fix. The new tests use new interfaces, and were not run against the old code.

Cost: `PutOutcomes` reads before it writes. Beyond about 1,000 restores, resends that depend on the oldest are refused.
