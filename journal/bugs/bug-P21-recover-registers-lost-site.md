# P21: recover registered a site that was declared lost

Model-written. Found by the model that fixed [P17](bug-P17-recover-forgets-fences-and-verdicts.md).

**Symptom.** South is declared lost while it is down. `controller recover` then runs on South, whose data stayed registered even after North returned (O12).

**Cause.** The merge of an outline skipped the fences of a whole site. Merging them at once was rejected: if the rest of North is destroyed, it would fence the only copies for good.

**Fix.** The merge records them as `deferred_fence_uuid`. When no inventory is awaited, they take effect if the other disks span two disk groups and every volume has the outcome `recovers` of `declare-lost`. Otherwise they are cancelled, and an event says so.
South cannot know of the fences before a node of North returns, but no volume serves during that wait.

**Cost.** One field in the map. The recovered site has no copies until its disks are emptied.

**Tests.** `ForcedRecoveryTest.SiteThatWasDeclaredLostIsFencedOnceTheOtherHasReturned` and `SiteThatWasDeclaredLostStaysInUseIfItHasTheOnlyCopies`.
