# A write that `accept-loss` lost lay outside the stated period

Model-written. Listed by a model that fixed the salvage.

**Cause.** The period ran from the highest version before the gap to the first higher one after it. But a volume logs commits as their decisions arrive, not in version order.
A late decision therefore put a lost write before the start, or ended the period before the last lost write, by as long as it was late.

**Fix.** Each `Commit` carries a lower bound on later commits, from the owner's oldest open vote, and an upper bound on earlier ones. A `SnapshotStep` has both too. The period starts and ends at those bounds.

**Test.** `LostPeriodCoversCommitsThatAreLoggedOutOfVersionOrder`.

**Cost.** A few bytes in each logged commit, and one ordered-set entry for each open vote. [Entries without bounds](../decisions/missing-bounds.md) neither start nor end a period.
