# N33: a confirmation code expired although no fact had changed

Model-written. Found by CI, as an intermittent failure of `RestartTest.OperatorReplacesAMemberThroughTheControlSocket`.

**Symptom.** `controller replace` was refused with "the confirmation code does not match the current evidence", although no controller had appeared, disappeared or restarted.
The test failed in 13 of 400 runs, 14 at a time on 10 cores.

**Cause.** The code covered each controller's own generation. A controller adopts the highest generation when it hears of it, after the first start, a forced recovery or the loss of
its disk. The test asked for the code while one controller's latest status still had generation 0.

**Fix.** The code covers the highest generation only. A new generation still expires it.

**Test.** `EvidenceCode.RemainsValidWhenAControllerAdoptsTheHighestGeneration`. The unchanged test on real members then failed in 0 of 400 runs.

**Cost.** None.
