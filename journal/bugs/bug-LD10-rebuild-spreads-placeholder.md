# LD10: a rebuild spreads a placeholder, and the intact copies are deleted

Model-written. Found by a model-written tester. A regression of the [LD1](bug-LD1-reused-value-file.md) fix, in no release.

**Shown.** One bit of a large value was inverted on the owner, and the volume's other disks failed for a while. Their replacements copied the placeholder and counted as in sync. The returning disks deleted the only intact values.

**Cause.** An export sent a placeholder whether or not the other copies had been asked, and the controller dropped stale copies by the count of in-sync ones.

**Fix.**

- A value is lost only once every copy in the map has answered that it lacks it, or was declared lost. An export waits 2 s for that or for the repair, and then sends an invalid chunk. Receivers of both releases reject it and try the next source. So no snapshot replaces an intact value either.
- The controller keeps a volume's full stale copies while the disk of a member reports `has_unverified_values`. That now includes values that are neither repaired nor lost.

**Costs.** None was measured.

- If the only intact copy may be on a dead disk, the rebuild waits for `disk declare-lost`, or until the record is overwritten. It copies the chunks since its last durable key again in each attempt.
- Reports name no volume, so all volumes of the disk keep their stale copies, also during the verification after an upgrade.

**Answers that were no evidence.** The first fix counted every answer. A model-written tester showed the first of these cases; the others come from reading.

| Case | Now |
|---|---|
| A syncing copy has the value only in its unapplied log, or in its write buffer. A Get failed with `data_loss`, and a later snapshot could have skipped the entry for good. | `IntactValueFinder` searches both. It reads each unapplied entry once, into an index by checksum that it keeps for a minute. |
| The disk started on an empty mount point, or rolled back, and its data may return. | Its answer counts once it has been in sync again, or after `disk declare-lost`. |
| The disk has yet to fork the copy from its parent's cells. It has no test. | It does not answer. |

Ignoring the answers of syncing copies was rejected: their rebuild waits for the verdict, which would wait for the rebuild.
The map does not record which volumes an emptied disk had. So any disk whose earlier data was never declared lost delays the verdict while it receives its first copy of the volume, and the rebuild then needs an operator.

**More lost values than a disk tracks.** A full set of 65,536 ignored further findings, so those got no verdict, and no rebuild from the disk finished. A read's finding now displaces the value that was marked as lost first; a later read of that one asks again.
The verifier's findings displace nothing, or each of its passes would request the next. On a lab with 67,000 lost values, the rebuild had not finished after 340 s before the fix, and took about 60 s with it. `DamagedValueSetTest` covers the rule.

**Limits.** The search omits log entries of disk format 2.

**Tests.** `ValueDamageTest.NoPlaceholderIsExportedWhileAnotherCopyMayHaveTheValue`, `IntactValueFinderTest`, and `PendingRepairPlanningTest` for the controller's rule.
In `tests/regression/`: `rebuild_keeps_only_intact_value.py`, `value_in_syncing_log_is_reported_lost.py` and `emptied_disk_keeps_value_repairable.py`.
