# B43: a moment during a restore of 0.2.0 gets valid resends refused

Model-written. A model that tested the fix of B37, which probably caused it, found it. Open, and not attempted.

**Symptom.** 0.2.0 restores one prefix. After the upgrade, another prefix is restored to a moment during that restore. Resends to the first get `failed_precondition`.

**Cause, by reading.** An entry of 0.2.0 has no `outcomes_version`, so `RestoreHistory` takes the moment to bring a backup whose outcomes it still lacks.
B37's fix stays, because B37 confirmed a discarded commit.

**Test.** `known/moment_in_released_restore_refuses_resends`. It gives no verdict unless `TWINSTORE_RELEASED_BIN` names the programs of 0.2.0.
