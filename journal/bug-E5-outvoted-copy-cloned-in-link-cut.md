# An outvoted copy is cloned during a link cut, and its wrong value then replaces the correct copies

Model-written. Found by a model that tested the fixes.

**Open.** Its expected failure is `tests/known_issues/known/outvoted_copy_cloned_in_link_cut.py`. No fix has been tried.

**Severity:** loss. The E5 fix is incomplete.

A scrub has marked one copy as wrong. If the other disk of that site is rebuilt during a link cut, both sites end with the wrong value, `REPLICA_MISMATCH` disappears, and status says `HEALTH_OK`.

**Promises:** B4, B7, O14 ("never served or mirrored"), O17; E5; the changelog's "a copy that a scrub has outvoted no longer serves or is copied". It goes beyond the stated remainder (a marked copy *serves* while no other is in sync): the damage is permanent and unreported.

**Steps:** Change one cell on north-01-d01 with valid checksums, as in `differing_copy_serves_reads`; the scrub marks that disk. Cut the link. Wipe north-02-d01. After 8 s heal the link, and wait for a scrub. Get. Cut North's power, and get again.

**Got:** `mismatchedDisks` is empty, `HEALTH_OK`, and both reads return `wrong`, also from South, whose two copies were correct and never failed. **Expected:** `right`, with the finding kept.

**Repeats:** 3 of 3 (two with the read from South). **Control** (the wipe without a link cut): `right` at both sites, the mark stays, exit 0.

**Cause:** `src/cluster/outvoted_copy.h:15-20`: a marked copy is not outvoted while the correct ones are only stale, so `src/replication/gap_fetcher.cc:37` takes it as the source, and the clone does not inherit the mark.
By reading (no log line shows it): after the cut the marked copy is excluded again, so South's only source is the clone, whose log starts after South's position; South therefore takes a snapshot over its correct data. The next scrub finds four equal copies.

**Fix idea:** a copy whose source is marked is marked too, and an unmarked stale copy catches up by log entries only, also from a marked member.

**Same mistake (by reading):** any absence of the other site (power loss, failed disks), and any cause of a rebuild (the sibling's node stops); `src/replication/recovery.cc:135` only orders marked sources last.

**Also seen, once in 5 runs:** a Get just after status first showed the mark still returned `wrong` from the marked owner. `record_scrub` (`src/controller/revision_planner.cc:204`) seems to take one revision, and the change of owner the next.
