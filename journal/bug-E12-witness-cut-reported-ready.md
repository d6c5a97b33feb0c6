# Witness cut reported ready

Model-written. Found by a model that tested failover. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/failover/witness_cut_reported_ready.py`. No fix has been merged.

**M8, M4.** A cut between the witness and one site is not reported.

Steps: drop all packets between the witness and North; wait 20 s; kill South.

Got: leadership moves to south-c2. Status is `HEALTH_OK`, `isFailoverReady`, with five controllers up and no finding. After South's loss there is no quorum, and nothing commits for the 35 s observed.
Expected: `isFailoverReady` is false, with an obstacle for North and a finding, so that the route is repaired in time.

Repeats: 3 of 3. Control (no cut): longest gap 1.0 s.

Cause: `site_readiness.cc:54-58` counts the voters that the active controller hears, without checking that the survivors hear each other. `ControllerReport.heard_controllers` (`controller_peers.cc:32`) has that information. `choose_better_leader` (line 95) hands leadership to a controller that hears everyone, which hides the cut.

Same mistake: `CONTROLLERS_DOWN` (`health_findings.cc:91`).
