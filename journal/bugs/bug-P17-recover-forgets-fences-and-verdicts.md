# P17: recover forgot fenced UUIDs and scrub verdicts

Model-written. Found by a model that tested controller recovery, by reading.

**Symptom.** Data that the lost revisions had replaced or declared lost was registered again, and a copy that they had outvoted was usable again.

**Cause.** The merge skipped the disks that the map had, and the outline had no scrub results.

**Fix.** Both are merged. So is each volume's activated epoch, because a merged fence can end the wait for its only copies.
The fences of a site that was declared lost as a whole are [deferred](bug-P21-recover-registers-lost-site.md): the operator may have recovered on that site, and it may hold the only copies.

**Cost.** The outline grows by an epoch and a scrub result for each volume.

**Tests.** `ForcedRecoveryTest.DataThatTheLostRevisionsDeclaredLostStaysFenced`; `OutlinePlanner.MergesTheLatestScrubVerdict` and `MergesFencesUnlessTheyCoverAWholeSite`.
