# S10: an outvoted copy that missed its verdict answered scans

Model-written. Found by the model that fixed E5, and shown in the simulator.

**Symptom.** After `REPLICA_MISMATCH` was reported, a scan returned the outvoted copy's wrong value.

**Cause.** After 30 s the owner reports a result without the copy's confirmation. A copy that also missed the map revision kept serving.

**Fix.** From its digest until its map has a later result, a copy serves scans only for 20 s after a heartbeat that the owner's node echoed without a later map and without a verdict for the copy's node. That ends before the owner reports.
Withholding the result was rejected, because an unreachable copy would hide the finding.

**Test.** `OutvotedMemberTest.AnswersNoScanIfNeitherTheVerdictNorTheMapReachesIt`.

**Cost.** One field in heartbeats. After an unfinished scrub, a correct copy also stops answering scans if its volume has no reachable owner for 20 s.
