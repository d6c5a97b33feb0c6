# B59: retention deleted the only usable base

Model-written. Found by a model that tested the fixes of B55 to B58.

**Symptom.** The first segment of the replacing base was damaged. `backup follow` deleted the base before it, no moment was restorable, and the cluster's health stayed OK.

**Cause.** Retention checked the chunks of the replacing base, but not the segments up to its version.

**Fix.** `find_expiry_version` skips a base unless the segments of its own feed reach its version. `verify_replacing_base` reads those segments, and quarantines a damaged one. That counts as lost, so `follow` starts a new base if the newest needs it.

**Tests.** `RepositoryTest.ReplacingBaseNeedsExactlyTheSegmentsUpToItsVersion`, `RepositoryTest.BaseWhoseFeedEndsBeforeItsVersionReplacesNoEarlierOne` and `regression.retention_ignores_damaged_segment`.

**Cost.** While a base is due to replace another, each check also lists the segments since that base and reads a few. The verification reads the segments that were saved while the base was copied.
