# E5: a copy that was known to differ served reads and was copied

Model-written. A model that tested the known limits showed it: `known/differing_copy_serves_reads`.

**Cause.** Only status used a scrub's result. A first fix moved the ownership, but one revision after the mark, and the owner served until it had applied that revision.

**Fix.** The revision that marks the owner's copy also replaces the owner. The owner runs the scrub, so it stops serving as soon as it has the result, before it reports it. It tells any other outvoted copy directly, and reports the result once that copy has confirmed; before, such a copy answered scans until its node had the revision. An outvoted copy answers no scan and exports no snapshot. [The last in-sync copy](bug-E5-outvoted-copy-cloned-in-link-cut.md) has its own entry.

**Tests.** `OutvotedCopyNeitherServesReadsNorIsCopied`, `LosesOwnershipInTheRevisionThatMarksIt`, `StopsServingBeforeItsNodeHasTheResultInItsMap`, `OutvotedMemberTest`.

After 30 s without a confirmation the result is reported anyway. [That case](bug-S10-unreachable-outvoted-copy-serves.md) has its own entry.

**Cost.** One field in a peer message, and a round trip before the finding. One change of owner, and perhaps a rebuild across the link. Without a quorum of controllers, a volume whose owner is outvoted waits.
