# S23: a recovered log rarely differs from the model

Model-written. `Seeds/StoreModelTest.MatchesModelAcrossCrashes/3` found it. The test was wrong; no data was lost.

**Symptom.** After a simulated power loss, "the log matches no prefix of the appends", in 1 of 384 runs on a loaded host.

**Cause.** The model wrote to volumes 0 to 3. A fix of controller recovery then reserved id 0 for the map outline, whose writes go to the first queued frame.
With several frames queued, a crash kept a longer prefix of id 0 than of the others. No real volume has that id.

**Evidence.** With 8 ms of disk latency, 4 of 48 runs failed. In each, every volume held an allowed prefix, volumes 1 to 3 shared one, and id 0 was ahead.
With ids 1 to 4, 0 of 200 failed.

**Fix.** The model uses ids 1 to 4, with the same seeds, payloads and assertions, and prints each volume's matching prefixes. Two new seeds run on the slow disk. No cost.

**Test.** That test, and `OutlineIsDurableBeforeALaterCommitLogEntry`, which fails without the outline's write order.
