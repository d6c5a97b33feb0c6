# S34: during scans, a returning site fills its disks

Model-written. Found by a model that tested the core.

**Symptom.** Disks of 400 MiB were 57% full. North returned after its log had been trimmed, under small puts, overwrites of photos and two short paged scans a second.
Its disks reached 95%, and both sites refused about 30% of the puts for 48 s, in 2 of 2 runs. Without the scans, North was healthy after 8 s.

**Cause.** A stale copy is replaced by a snapshot beside it. The reclaimer freed the replaced generation only when no earlier read pin existed on the whole disk,
and a paged scan keeps its pin for 60 s after its last page (S28). Live writes then took the remaining space.

**Expected failure.** `storage/returning_site_fills_disks`.
