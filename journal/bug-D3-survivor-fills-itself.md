# Survivor fills itself

Model-written. Found by a model that tested failover. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/failover/survivor_fills_itself.py`. No fix has been merged.

**F1, M8, B11.** The survivor of a site loss fills its own disks, and refuses all writes.

Steps: `copies_per_site = 1`, disks about 60% full; status is `HEALTH_OK` and `isFailoverReady`, without findings. Kill North.

Got: South copies every volume into a second group, passes 95%, and refuses every put and add (48 of 48 volumes) for the remaining 48 s of the test. With real file systems (`--file-systems`), ENOSPC also fails the disks that hold the only current copies: `VOLUMES_UNAVAILABLE`.
Expected: South keeps serving, for example with log-only second members.

Repeats: 2 of 2, and 4 of 4 on real file systems. Control (250 MB instead of 570 MB): longest gap 1.2 s.

Cause: `add_second_domain` (`member_selection.cc:205-224`) checks no room, and line 274 forces a full copy for a last copy. Nothing stops a copy on a filling disk. `list_storage_obstacles` (`site_readiness.cc:7-45`) and `has_rebuild_room` (`status.cc:343`) ignore that the survivor needs twice its data.
