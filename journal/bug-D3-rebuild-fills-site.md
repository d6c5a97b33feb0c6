# Rebuild fills site

Model-written. Found by a model that tested failover. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/failover/rebuild_fills_site.py`. No fix has been merged.

**B11, B8.** The rebuild of failed disk groups fills their site, and then both sites refuse writes.

Steps: default copies, 4 groups a site, disks about 60% full (`HEALTH_OK`). Two North groups fail. With `--one-group`, one fails at about 78%.

Got: the rebuild takes North's other disks past 95%. Puts and adds to 48 of 48 volumes get `resource_exhausted` until the groups return (observed for 70 s). South is intact at 60%.
Expected: counters keep working on South.

Repeats: two groups 3 of 3; one group 2 of 2. Control (all four groups fail): longest gap 0.4 s.

With `--file-systems` (real ENOSPC) the gaps stay under 30 s, but North's remaining disks fail and reopen in a loop, with up to 53% refusals per 10 s (2 of 2).

Cause: `member_selection.cc:91` checks room only for large volumes (`volume_size.cc`, `has_room_for`: `bytes == 0`), ignores copies already assigned, and only penalizes a filling disk (line 95). Nothing stops a running copy. `failure_detector.cc:39` keeps a full disk as a member unless its own site has room, and `space_guard.cc` refuses writes if any member is full.

Same mistake: `add_second_domain` (see survivor_fills_itself).
