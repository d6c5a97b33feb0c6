# S23: a recovered log rarely differs from the model

Model-written. `Seeds/StoreModelTest.MatchesModelAcrossCrashes/3` found it. Open; the cause is not known.

**Symptom.** After a simulated power loss, "the log matches no prefix of the appends". It failed once in CI, and in 1 of 384 runs with 48 to 72 at a time.

The assertion covers missing entries, extra entries and metadata, and does not say which differed. So this may be a lost synced entry on one disk, or an error of the model.
Whether 0.2.0 has it was not tested.

**Test.** That test, unchanged. It fails only now and then.
