# B64: after a damaged segment, retention counts from an unrestorable moment

Model-written. Found by a model that tested the fixes of B59 to B61. It is the rest of B59, and is **open**.

**Symptom.** With two bases and a retention of 25 s, a segment a few seconds after the second base's version was truncated. `backup follow` deleted the first base, whose moments were within 25 s of the newest restorable one. Only the second base's moments before that segment remained. No new base started, and the cluster's health stayed OK. It needs a retention below about the base interval, or damage after each later base.

**Cause.** `verify_replacing_base` reads the segments only up to the base's version. `get_retention_end` uses `restorable_version_`, which advances past damage, because the follower's checks only list the later segments.

**Failed attempt.** A prototype also verified the newest intact base, and its segments up to the replacing base's version plus the retention. It ran in a unit test with 300 such segments, and not in the follower.

- It quarantined a truncated segment, and then refused the expiry without reading the period again.
- A segment whose read fails with an I/O error cannot be quarantined. Each retry read all the segments before it again, which is nearly the whole retention period.
- By the follower's code, a full directory would then stay full after either fault, because it takes no new base. It would save no more changes, as in B63. Its follower also restarts at each retry, and so cannot keep the verified range in memory.

A fix needs verification that resumes, and that treats a persistently unreadable segment as lost.

**Test.** `RepositoryTest.DamagedSegmentIsExpectedToExpireAMomentOfTheRetentionPeriod` is an expected failure. It calls the retention functions in the follower's order.
