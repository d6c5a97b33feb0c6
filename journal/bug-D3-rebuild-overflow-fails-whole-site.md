# A disk failure of 10 s leaves its site out of space

Model-written. Found by a model that tested storage. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/storage/rebuild-overflow-fails-whole-site.py`. No fix has been merged.

**Promises:** F2, O19, B11.

**Steps:** disks are at most 82% full (`HEALTH_OK`, with the notice `NO_REBUILD_ROOM`). One of North's four disks fails for 10 s, then returns with its data. There is no load.

**Expected:** `HEALTH_OK` returns.
**Got:** 150 s later, either all North disks cycle through "No space left on device" (`SITE_DOWN`, 2 runs), or writes are refused (`DISKS_FULL`, `COUNTERS_NOT_SERVED`, 1 run).

**Repeated:** 3 of 3. Control (50% full): exit 0. The disks have 100 MiB, so they pass 95% quickly.

**Cause:** replacements are placed without checking room (`member_selection.cc:91-97`), and ingestion continues until ENOSPC (`gap_fetcher.cc:87`, `fetch_scheduler.cc:55`). That fails the disk, with its in-sync copies. A failed or full disk is not expected back (`failure_detector.cc:158`), so its volumes are copied onto the next disk, the returned one included. Partial and stale copies are deleted only once the volume has its target (`volume_planner.cc:226`), which they prevent.

The first step is shared with `rebuild-fills-disks-and-stops-writes`.
