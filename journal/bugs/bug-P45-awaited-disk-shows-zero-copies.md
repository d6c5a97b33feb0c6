# P45: `disk list` showed 0 copies for a disk that stopped volumes awaited (fixed)

Model-written. Found by a model that tested the operator's tools.

**Symptom.** A node dies and is drained, and the other site loses power for 2 s. Volumes wait for the node's disks, while `disk list` shows 0 copies for them, which is the documented end of a drain.

**Cause.** The count covered only the members of current configurations. A recovery also needs members of earlier configurations, and stale copies.

**Fix.** A volume or commit log that is not activated, or has no healthy copy, also counts on every other disk that it lists or awaits.
A stale copy of a serving volume still does not count, so a suspended or evicted disk reaches 0 once its volumes are activated without it.

**Cost.** None.

**Test.** `ControllerTest.DrainedDiskShowsTheCopiesThatUnactivatedVolumesMayNeed`.
