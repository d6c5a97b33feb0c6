# E5: a copy that was known to differ served reads and was copied

Model-written. A model that tested the known limits showed it: `known/differing_copy_serves_reads`.

**Cause.** Only status used a scrub's result.

**Fix.** While an unmarked member is in sync, a marked copy loses the ownership at once, serves no scan and is no source of a resynchronization. A recovery fetches from it last.

**Test.** `OutvotedCopyNeitherServesReadsNorIsCopied`.

**Open.** A marked copy still serves when no unmarked one is in sync. The result does not record whether a majority existed, and no command could release a volume that waited for lost copies.

**Cost.** One change of owner, and perhaps a rebuild across the link.
