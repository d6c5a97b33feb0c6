# P32: an administrative change does not leave an isolated node

Model-written. A model that tested the operator's tools found it.

**Symptom.** With one isolated node, 6 of 14 runs of `token create` failed after their whole timeout.

**Cause.** The node searched for a controller until the request's deadline, and clients do not hedge a change.

**Fix.** It answers `unavailable` after 2 s without a controller. Nothing has been sent by then, so the client may try another node.

**Cost.** During an election, a caller without retries gets `unavailable` before its deadline.

**Test.** `ServiceStatusTest.AdminChangeFailsOverFromAnIsolatedNode`, which failed without the fix. The finder's script and its control pass.
