# WA23: a quick repair of one value skips the disk's verification

Model-written. Found by a model-written tester. The fix of LD1 introduced it, and no release has it.

**Symptom.** With 100 damaged values on one disk, a read got one repaired. The other 99 stayed damaged under `HEALTH_OK`, until the weekly verification.

**Cause.** The verification started if the set of findings had an entry at a poll, every 200 ms. A repair removes its entry within milliseconds. The unit tests repaired only after the poll.

**Fix.** The set remembers that it has had an entry until the next poll.

**Tests.** `ValueDamageTest.FindingThatIsRepairedAtOnceStillStartsTheVerification`, and `tests/regression/damaged_values_are_repaired_in_site.py`.
