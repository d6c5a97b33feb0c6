# S22: matching copies stop a scan without a controller quorum

Model-written. A model that tested the fix of S10 found it. Open.

**Symptom.** The quorum is lost, a scrub finds no difference, and the owner dies. After 20 s, three healthy copies refuse an open scan.

**Cause.** Since S10's fix, a compared copy assumes that it may have been outvoted until the map has the result. Without a quorum, no result reaches the map.

**Not attempted.** The owner could tell matching copies directly. S10's fix stays, because a wrong page is worse than this refusal.

**Test.** `known/unrecorded_scrub_aborts_scan`, an expected failure.
