# S40: a split's child served a copy that a scrub had outvoted

Model-written. Found by reading, and reproduced in the simulator. It needs a copy that differs from the others without a checksum error.

**Cause.** The controller splits no volume with a recorded mismatch, but a result reaches the map only after the owner's next report, or up to 30 s later if the outvoted copy does not confirm it.
A split in between left the result with the parent. The child's copy on the same disk served the differing record, and the parent's next scrub, after its purge, cleared the finding.

**Fix.** The owner copies an unrecorded mismatch to each child that was split off after the compared epoch, and sends the child's verdicts too. A forked copy inherits the verdict that its parent's copy has in memory.

**Rejected.** Reporting a volume as splittable only between scrubs leaves the race, since a scrub can finish while the split's revision is on its way.

**Tests.** Both cases of `SplitAfterScrubTest` fail without the copied result. Without the inherited verdict, a get returns the altered value.

**Remained,** until [WA1](bug-WA1-unrecorded-verdict.md): an owner change dropped an unrecorded result, and the lease of a compared copy covered only the parent.
