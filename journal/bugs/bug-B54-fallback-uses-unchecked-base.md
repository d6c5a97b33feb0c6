# B54: the fallback after a damaged chunk restored discarded writes

Model-written. Found by a model that tested the fixes of B46 and B49. B49's fix caused it; no release has it.

**Symptom.** A base of 0.2.0 holds writes that a rollback discarded (B46), and a chunk of the base after the upgrade is damaged. `backup restore` exited with 0 and wrote 5104 instead of 104.

**Cause.** `extend_timeline` ignored `is_history_checked`.

**Fix.** It never goes from a checked base to an unchecked one. The restore fails with `data_loss`, as before B49's fix.

**Test.** `RepositoryTest.DamagedChunkOfACheckedBaseDoesNotSelectABaseOfAnEarlierRelease`, seen failing without the fix.

**Cost and remainder.** An operator must move that chunk away to use the base of 0.2.0. A missing chunk still selects that base, which stays part of B46:
refusing it too would leave no way to restore those moments, although nearly every base of 0.2.0 is correct.
