# P19: lost epochs could count as epochs of the new generation

Model-written. Found by a simulator test for P10.

**Symptom.** Unless the clock made the jump larger, the epochs of the lost revisions were less than `kMinGenerationGap` below the new one, so their inventories could be ignored. That needs a second recovery within seconds, or a clock that went back.

**Cause.** The gap was added to the recovered epoch, but is measured from the lost ones.

**Fix.** A recovery adds twice the gap. It has no cost.

**Test.** `RecoveredMap.SkipsTheRevisionsAndEpochsOfTheLostControllersWhateverTheClock`.
