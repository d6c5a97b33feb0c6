# P11: recover ignores current copies

Model-written. Found by a model that tested controller recovery.

**Open.** No fix has been attempted. Its expected failure is `tests/known_issues/known/recover_ignores_current_copies.py`.

Severity: outage of every volume (O10, O11); a remainder of D4.

The recovered map has South evicted. In the lost revisions North got two nodes, and its first two failed in turn and were rebuilt on them. After `controller recover` the added nodes return intact, and the first two are declared lost. The evidence lists two working copies "in sync in epoch 6", the last served epoch. Yet nothing serves, status says "no working full copy", the owner stays on a lost disk, and RECOVERY_WAITING advises `declare-lost` for the disks just declared lost.

Cause (by reading): src/controller/volume_planner.cc:82-100 (`is_recovery_possible`) needs a member of the recovered configuration, although the inventories show a later activated epoch. loss_changes.cc `has_latest_writes` and `has_evidence` do the same.
Elsewhere (not run): a volume that moved to disks that the map has, or whose old disks were drained and removed.
