# Drain without room

Model-written. Found by a model that tested the operator's tools. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/operations/drain-without-room.py`. No fix has been merged.

**O3** ("ends at 0 copies; it is refused without an independent disk with room").

Steps: North has three nodes of one disk, about 80% full. Run `node drain north-01`.

Got: accepted. The other disks fill to 88-93%, and the drain stops at 4 to 6 of 12 copies. Health stays `HEALTH_OK` with the notice `DISKS_FILLING`; no finding names the stalled drain. No write failed.
Expected: a refusal.

Repeated: 3 of 3. Control (40% full) passes, 1 of 1.

Cause: `check_drain_targets` (`admin_changes.cc:72-77`) asks only whether a target is under 85% now, and never adds the bytes that would move. `start_move` (`member_selection.cc:241`) then stops once the targets are filling.
