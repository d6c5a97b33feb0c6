# P25: after a second recovery, outlines of the first generation were ignored

Model-written. Found by a model that tested controller recovery.

**Symptom.** `controller recover` runs again while the volumes wait. Every node returns intact, but the volumes kept waiting for data that the lost revisions had replaced.

**Cause.** A merge gives an awaited disk an `incarnation_revision` of the new generation. After the second recovery that counted as a lost registration, later than any of the first generation.

**Fix.** A disk that is awaited in an outline is ordered by the registration that it is awaited for (`get_registration_revision`). It has no cost.

**Test.** `OutlinePlanner.MergesARegistrationOfTheFirstGenerationAfterASecondRecovery`.
