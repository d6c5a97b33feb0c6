# P35: after a second recovery, volumes waited for disks that were declared lost

Model-written. Found by a model that tested the controllers.

**Symptom.** `controller recover` runs twice before a volume's current copy returns, and its former members are declared lost. The volume stayed stopped.

**Cause.** A copy with a lost epoch superseded the earlier configurations and those of the current generation. The first recovery's configurations were neither, so the volume still needed evidence from their members.

**Fix.** The copy supersedes every configuration that was created while its disk's inventory was awaited. Their members must still reply or be declared lost.

The same holds for a configuration of only outdated copies that follows an earlier inventory. It could keep a site that was declared lost from being fenced again, as in `ForcedRecoveryTest.SiteThatWasDeclaredLostIsFencedOnceTheOtherHasReturned`.

**Cost.** None.

**Test.** `ForcedRecoveryTest.SecondRecoveryNeedsNoEvidenceFromTheConfigsOfTheFirst`.
