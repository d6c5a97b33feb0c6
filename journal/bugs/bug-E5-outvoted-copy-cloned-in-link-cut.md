# E5: an outvoted copy was cloned in a link cut, and its wrong value replaced the correct copies

Model-written. A model that tested the fixes found it: `known/outvoted_copy_cloned_in_link_cut`.

**Symptom.** A scrub marks one copy in North. The link is cut, and North's other disk is emptied. After the link heals, all four copies hold the wrong value, under `HEALTH_OK`.

**Cause.** A marked copy counted as outvoted only while an unmarked one was in sync. As the last in-sync copy it became the owner and the source of a clone. The clone had no mark, so South took its snapshot.

**Fix.**

- The verdict depends only on the scrub's result, which records whether it had a majority. A result of 0.2.0 had one if it marks a single disk.
- The planner treats an outvoted copy as in sync only beside another in-sync copy, and never makes it the owner. Otherwise the ordinary recovery runs on another disk, with the outvoted copy as evidence and as a source of log entries.
- The copy refuses every snapshot fetch. A fetch in progress changes its sources when the mark arrives.
- It has no vote in later scrubs, so a clone from before the verdict cannot cancel the majority.
- Failover readiness, the choice of a link cut's winner, and the checks of `site drain`, hardware changes and `declare-lost` do not count it.
- If only its cells hold the latest writes, the volume waits for `volume accept-loss`, which warns of wrong records. The salvage starts on another copy, and prefers other sources.

**Rejected by reasoning.** A clone that inherits the mark leaves the wrong value served during the cut. An outvoted owner that only mirrors would log epoch starts, and trimming those would strand the correct copies. Rebuilding the copy automatically destroys the evidence.

**Tests.** `OutvotedCopyTest`, `OutvotedCopyFaultTest`.

**Cost.** A volume whose only current copy is outvoted is unavailable. A replaced disk keeps its mark until the next scrub.
