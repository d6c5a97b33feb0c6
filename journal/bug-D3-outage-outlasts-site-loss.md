# Outage outlasts site loss

Model-written. Found by a model that tested failover. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/failover/outage_outlasts_site_loss.py`. No fix has been merged.

**F2, B8.** The outage of survivor_fills_itself continues after the site returns, and spreads to it.

Steps: `copies_per_site = 1`, one 300 MiB file system per disk, about 60% full. Kill North, and start it 30 s later with its data.

Got: North's disks fill too. Up to 7 of 8 disks are failed at once, and nearly every write is refused. One run recovered after about 275 s. Two others were still critical when they ended, after 80 s and 120 s.
Expected: service and `HEALTH_OK` return soon after the fault ends.

Repeats: 3 of 4; the other run recovered within 20 s. Control (250 MB instead of 570 MB): healthy.

Cause, by reading: each ENOSPC fails a disk, which starts more copies on the others (`member_selection.cc:85-98`, `165`, `205-224`) without accounting for their size. Stale and partial copies stay until a volume has its target (`volume_planner.cc:226`). A failed disk waits up to 60 s to reopen (`disk_set.cc:57`).
