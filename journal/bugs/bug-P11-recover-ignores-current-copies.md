# P11: recover ignored current copies

Model-written. Found by a model that tested controller recovery.

**Symptom.** In the lost revisions a volume moves off all the disks that the recovered map lists. Those are declared lost. The evidence shows two current copies, but nothing serves.

**Cause.** The planner and the recovering owner required evidence from the recovered configurations, although an inventory showed a later epoch.

**Fix.** An entry of a lost epoch supersedes the earlier configurations. Those of the new generation cannot have committed while an inventory is awaited. `supersede_configs` makes the members of both stale copies.
Each copy must still reply or be declared lost.

**Cost.** One more epoch for each such volume.

**Test.** `ForcedRecoveryTest.RecoversFromCurrentCopiesIfAllKnownMembersAreLost`.
