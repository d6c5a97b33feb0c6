# B63: an unreadable segment stopped retention

Model-written. Found by a model that tested the fixes of B59 to B61. It is a regression of B59's fix, and was never released.

**Symptom.** Reading one segment well after the replacing base's version failed with an I/O error. `backup follow` deleted nothing from a full directory, and so saved nothing.

**Cause.** `find_base_segment_end` did a binary search over all segments since the base, and returned any read error. A full directory gains no segment, so each retry read the same indexes.

**Fix.** If the binary search fails, it scans forward from the base's first segment, and stops at the base's version. Only a segment that the base needs can fail that scan. Scanning in every check would reread all the segments that were saved while the base was copied, so the binary search remains the first choice.

**Test.** `RepositoryTest.UnreadableSegmentPreventsExpiryOnlyIfTheReplacingBaseNeedsIt`.

**Cost.** While a base is due to replace another, a check whose binary search fails reads the segments up to that base's version.
