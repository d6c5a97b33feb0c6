Model-written.

# A restore failed for good on the order of its outcomes

| | |
|---|---|
| Found by | A model that tested restores and transaction ids. |
| Symptom | Two backups of a cluster have different executions of one transaction id. Another cluster restores the first. Each restore of the second exits with 3, and commits in its range are refused. |
| Trigger | A resend after a rollback, or with no fault an id that is used again after its outcome expired. |
| Cause | The restore sends the backup's outcome and the marked stored one, both from slot 0. `PutOutcomes` required distinct ascending slot ids. |
| Fix | The merger sorts its results, and `PutOutcomes` accepts equal ids. It already chose each outcome's slot itself. |
| Tests | `IdThatWasUsedAgainAfterItsExpiryIsRestored`, `LookupsMatchTheAncestryInAnyOrderOfSteps`. The earlier model sent outcomes one at a time, without validation. |
| Cost | None. |
