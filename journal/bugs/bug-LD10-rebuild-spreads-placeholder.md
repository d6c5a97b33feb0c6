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

**Limits, by reading.**

- The answer of an emptied disk counts, although its earlier data could return.
- A copy answers from its cells, so it lacks a value that is only in the unapplied part of its log.
- A disk tracks at most 65,536 damaged values. With more lost ones, no rebuild from it finishes until some are overwritten.

**Tests.** `ValueDamageTest.NoPlaceholderIsExportedWhileAnotherCopyMayHaveTheValue` and `tests/regression/rebuild_keeps_only_intact_value.py`. `PendingRepairPlanningTest` has the controller's rule.
