# One office's storm of commits gets the other offices' reads refused

Model-written. Found by a model that tested the core under load. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/traffic/commit_storm_starves_reads.py`. No fix has been merged.

**Promise:** A24 (offices below the mean get more room), B14.

**Steps:** disks limited to 3 MB/s. One office sends 3 KB commits on 260 connections per node, and ignores `Retry-After`. Twenty others run 20 transactions a second in total.

**Got:** 57% of the other offices' Get attempts are refused, against 6% of the storm's attempts. No disk is evicted, and retries still complete all 300 transactions. With 500 connections, 93 to 95% are refused, and only 50 and 155 of 300 transactions succeed. Those figures include a second effect: in the run whose events were read, equally slow disks were evicted in turn as "hung" (probably U4's cause, but without a large put).

**Expected:** the storm's office is refused, and the others are not.

**Repeated:** refusals in 3 of 3 (one run with 260 connections, two with 500). The same storm on modelled hard disks without the limit did not saturate, and refused nothing. **`--control` (a storm of Gets) was not run.**

**Cause (by reading):** in `CounterLimit::try_add_request` (`counter_limit.cc:28`), any office's commits may fill twice `limit_`. That is also the ceiling for the reads of an office below the mean, so they have no room left. Every counter transaction starts with a read.
