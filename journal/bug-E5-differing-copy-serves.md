# E5: a copy that was known to differ served reads and was copied

Model-written. A model that tested the known limits showed it: `known/differing_copy_serves_reads`.

**Cause.** Only status used a scrub's result. A first fix moved the ownership, but one revision after the mark, and the owner served until it had applied that revision.

**Fix.** The revision that marks the owner's copy also replaces the owner. The owner runs the scrub, so it stops serving as soon as it has the result, before it reports it. An outvoted copy answers no scan and exports no snapshot. [The last in-sync copy](bug-E5-outvoted-copy-cloned-in-link-cut.md) has its own entry.

**Tests.** `OutvotedCopyNeitherServesReadsNorIsCopied`, `LosesOwnershipInTheRevisionThatMarksIt`, `StopsServingBeforeItsNodeHasTheResultInItsMap`.

**Limit.** A copy that is not the owner learns the verdict from the map, and may answer a scan until its node has that revision.

**Cost.** One change of owner, and perhaps a rebuild across the link. Without a quorum of controllers, a volume whose owner is outvoted waits.
