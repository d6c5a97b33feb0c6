# OT13: delayed replies to failed conditions get other offices refused

Model-written. Found by a model-written tester of 16ea3e55, which introduced it. No release has it.

**Symptom.** One office sent 600 conditional commits a second on one key, without retries, to an idle cluster. All batch commits of other offices were refused, their counters' median rose from 11 to 318 ms, and health became critical.

**Cause,** by reading. The owner spaced its replies to failed conditions at two per lock period. Above that rate, each delay grew to its cap. A delayed commit kept its slot in the entry node's counter window, so admission took the delay for a backlog.

**Fix.** The pacing was first removed. On four real nodes, the tester's script then had no error and a median of 12 ms.
It has [returned](bug-IS9-retries-on-a-hot-key-slow-other-keys.md) with a notice by which a delayed request leaves its window.

**Test.** `OverloadedKeyTest.OT13*` asserts the symptom's absence. It replaces a test that forbade any delay.
