# A copy that is known to differ serves reads and is mirrored

Model-written. Found by a model that tested earlier suspicions. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/known/differing_copy_serves_reads.py`. No fix has been merged.

**Promises:** B7, O14.

**Steps:** Edit one cell of one of four copies, with valid checksums. Wait until status marks that copy alone. Read. Empty the site's other disk, and then the edited one.

**Got:** Each Get returns `wrong`. The rebuild copies it, so a majority of three becomes two against two, and the value outlives the edited disk.

**Expected:** `right`.

**Repeated:** 3 of 3. Control: exit 0.

**Cause:** No planner or read path uses `mismatched_disks`; neither does `choose_resync_sources` (`src/replication/gap_fetcher.cc:20`).
