# WA22: the webhook posted a recovery that had not lasted for `--hold`

Model-written. Found by a model-written tester of the API and monitoring.

**Symptom.** A controller was down, and a disk failed for 6 s. "ok" was posted under 5 s after both were repaired, with a hold time of 10 s.

**Cause.** One timer ran from the first difference between the sampled and the delivered codes, and the post had whichever sample was the latest.

**Fix.** Each code has its own timer, and the post has the findings whose changes have lasted. Health "ok" must also have lasted, because a short fault may follow the one that was posted.

**Rejected.** Restarting one timer at each change: a state that keeps changing would never be posted. A timer for each code alone has that fault for codes that take turns, so new codes are also posted once every sample of the hold time had one.

**Cost.** While a fault keeps recurring within the hold time, the webhook's last alert stands.

**Tests.** `FurtherFaultDoesNotCountTowardsTheHoldTimeOfARecovery`, `OkIsNotPostedBeforeItHasLastedAfterAShortDegradation` and `OneFailedSampleIsNotPostedWithAnotherChange`.
