# S5: a rebuilt copy stayed outvoted

Model-written. A model that tested the fix of E5 found it: `copies/rebuilt_copy_stays_outvoted`.

**Symptom.** An outvoted disk was emptied and rebuilt while another copy was down. As the last copy, it served nothing.

**Cause.** Only a scrub ends a verdict, and a volume with a finding was not scrubbed while it had a stale copy.

**Fix.** An outvoted member keeps its `copy_start_epoch` when it becomes in sync. If that is after the verdict, the in-sync members are scrubbed at once. With copies absent, the result removes only the marks of rebuilt copies that match its majority. Unmarked stale copies beyond the target no longer defer a scrub.

**Rejected by reasoning.** A new UUID does not show a rebuild, because a damaged disk gets one and keeps its cells. If any partial scrub could remove a mark, a clone from before the verdict would confirm the wrong copy in a link cut.

**Tests.** `ServesAfterARebuildWhileAnotherCopyIsStale`, `PartialScrub*`, `ComparesRebuiltCopyBesideLogOnlyMember`. `EqualSiblingDoesNotEndTheVerdictInALinkCut` guards against the second rejected fix.

**What that left.** The rebuilt copy was unusable until that scrub finished, and stayed so if every other copy failed first. A new copy on any other disk serves at once.

**Second fix.** The missing evidence is on the node: it lists an outvoted copy in `emptied_volumes` once it has seen it without an applied entry. The controller removes the mark in the revision that makes this incarnation in sync.
It does not remove it earlier, because the emptied directory may be replaced by the former one. The disk becomes an absent one of that scrub, so a scrub still follows.

**Limit.** The evidence is in memory. After a restart between the snapshot's installation and the promotion, or on a node of 0.3.0, the copy waits for the scrub as before. So does a copy that kept its cells.

**Tests.** `RebuiltCopyTest`, and `regression/outvoted_copy_answers.py --rebuilt`, which fails before the fix. Three tests of the partial scrub now renew the disk's UUID instead of wiping it, since a wipe no longer reaches that path.
