# OT13: delayed replies to failed conditions get other offices refused

Model-written. Found by a model-written tester of 16ea3e55, which introduced it. No release has it.

**Symptom.** One office sent 600 conditional commits a second on one key, without retries, to an idle cluster. All batch commits of other offices were refused, their counters' median rose from 11 to 318 ms, and health became critical.

**Cause,** by reading. The owner spaced its replies to failed conditions at two per lock period. Above that rate, each delay grew to its cap. A delayed commit kept its slot in the entry node's counter window, so admission took the delay for a backlog.

**Fix.** The pacing is removed, with its field. The early refusal of outdated conditions stays.
Pacing could return as a hint that the client follows, or once admission [ignores waits for one key](bug-IS4-hot-key-refuses-other-commits.md). Neither was built.

**Cost.** Conditional commits past a key's limit [collapse further](../decisions/hot-key-coordination.md#conditions) than with the pacing.

**Test.** `HotKeyTest.OT13*` fails with the pacing. It replaces the pacing's two tests. On four real nodes, the tester's script then had no error and a median of 12 ms.
