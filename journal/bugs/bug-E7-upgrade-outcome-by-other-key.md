# Outcomes of 0.1.0 were found only through the first mutation

Model-written. Found by a model that tested the operator's tools (`upgrade-outcome-by-other-key`).

**Symptom.** After the upgrade, `GetTransaction` with another mutated key said `OUTCOME_NOT_FOUND`, and the same mutations in another order applied again.

**Cause.** Disk format 2 stored an outcome in the volume of the first mutation. Lookups and commits searched only that of their own key or first mutation.

**Fix.** Until those outcomes expire, 26 hours after the upgrade, a commit checks its id in every volume that it mutates, and a lookup that finds nothing searches all volumes.

**Tests.** `test_outcomes_are_found_through_every_mutation` in `tests/upgrade/test_released_data.py` fails without the fix. The reproduction passes on real processes.

**Cost.** During that time, one more read for each mutated volume, and `OUTCOME_NOT_FOUND` needs every volume.

**What remains.** A changed request that reuses an id of 0.1.0, and mutates nothing in the volume of the original's first mutation, is not detected, as in 0.1.0. Detecting it would make every commit read every volume.

**Expected failure.** `test_changed_request_is_expected_to_apply_under_an_id_of_format_2`.
