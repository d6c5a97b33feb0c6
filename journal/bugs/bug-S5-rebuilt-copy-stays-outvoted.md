# S5: a rebuilt copy stayed outvoted

Model-written. A model that tested the fix of E5 found it: `copies/rebuilt_copy_stays_outvoted`.

**Symptom.** An outvoted disk was emptied and rebuilt while another copy was down. As the last copy, it served nothing.

**Cause.** Only a scrub ends a verdict, and a volume with a finding was not scrubbed while it had a stale copy.

**Fix.** An outvoted member keeps its `copy_start_epoch` when it becomes in sync. If that is after the verdict, the in-sync members are scrubbed at once. With copies absent, the result removes only the marks of rebuilt copies that match its majority. Unmarked stale copies beyond the target no longer defer a scrub.

**Rejected by reasoning.** A new UUID does not show a rebuild, because a damaged disk gets one and keeps its cells. If any partial scrub could remove a mark, a clone from before the verdict would confirm the wrong copy in a link cut.

**Tests.** `ServesAfterARebuildWhileAnotherCopyIsStale`, `PartialScrub*`, `ComparesRebuiltCopyBesideLogOnlyMember`. `EqualSiblingDoesNotEndTheVerdictInALinkCut` guards against the second rejected fix.

**Limit.** The rebuilt copy is unusable until that scrub finishes, and stays so if every other copy fails first. Status does not count it meanwhile.

**Expected failure.** `OutvotedCopyTest.RebuiltCopyIsExpectedToServeNoReadBeforeAScrub`.
