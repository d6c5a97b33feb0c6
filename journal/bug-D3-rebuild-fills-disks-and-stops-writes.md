# Failed disk groups in North stop all writes at both sites

Model-written. Found by a model that tested storage. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/storage/rebuild-fills-disks-and-stops-writes.py`. No fix has been merged.

**Promises:** B11, B8; disks.md: over 85% a disk "takes no new copies".

**Steps:** all disks are 60% full; status is `HEALTH_OK` with no finding. Two of North's four groups fail. South is intact.

**Expected:** counters continue on South.
**Got:** the rebuild fills North's other disks to 95-99%. From 30 s on, 1,182 of 1,182 commits of South's offices to the keyspace `south` fail: `resource_exhausted: disk north-03-d01 of volume 15 is full`. At 78%, one group sufficed in 1 of 2 runs.

**Repeated:** 3 of 3. Control (35% full): no failure, twice.

**Cause:** `member_selection.cc:91` checks room only for large volumes (`has_room_for` is true for 0 bytes, `volume_size.cc:70`), and a filling disk merely costs more (`:95`). All replacements are assigned at once, and no fetch stops at 85%. `space_guard.cc:37` then refuses writes if any member, even a syncing one, is full, and `failure_detector.cc:39` does not evict it.
