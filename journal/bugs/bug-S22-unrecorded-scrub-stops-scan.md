# S22: matching copies stopped a scan without a controller quorum

Model-written. A model that tested the fix of S10 found it.

**Symptom.** The quorum is lost, a scrub finds no difference, and the owner dies. After 20 s, three healthy copies refuse an open scan.

**Cause.** Since S10's fix, a compared copy assumes that it may have been outvoted until the map has the result. Without a quorum, no result reaches the map.

**Fix.** The owner also tells each matching copy its verdict. The notice names the scrub's snapshot, so a delayed one says nothing about another scrub.
A scrub that the owner's failure interrupts still leaves the copies in doubt, which is the cost of S10's fix.

**Cost.** One message for each copy and scrub.

**Test.** `MatchingCopyTest.ServesAScanWithoutItsOwnerAfterAScrubThatNoQuorumRecorded`.

**Expected failure.** `ScanKnownIssueTest.OwnerFailureDuringAScrubWithoutAQuorumIsExpectedToStopAScan`.
