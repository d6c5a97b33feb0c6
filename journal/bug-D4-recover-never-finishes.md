# Recover never finishes

Model-written. Found by a model that tested the operator's tools. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/operations/recover-never-finishes.py`. No fix has been merged.

**F24, F20, F2.** `controller recover` after a blackout is accepted, never finishes, and keeps the whole cluster down, even after everything returns intact.

Steps: South's controllers lose power seconds before the rest. Only South returns. Run and confirm `controller recover`. Later, start the witness and North one at a time.

Got: `recovering` without end ("has map revision 5, and needs revision 7 from a running node"). The returning controllers, which hold revision 7, are `fenced`. No node gets a map. A second `recover` is refused.
Expected: recovery, or a refusal that changes nothing.

Repeated: 3 of 3. Also 2 of 3 when North died and all else died just after the failover revision (0.45 s later). Control (no `recover`) passes, 1 of 1.

Cause: nodes persist only the revision number. `supervisor_recovery.cc:71` requires that revision, and lines 90-96 can fetch it only from a node's memory. `start_policy.cc:243-250` checks for such a node only when no controller has data. `supervisor.cc:387` fences the holders of the needed map.

The `MAP_CONFLICT` runbook ends the same way when the nodes with the later revision have restarted (seen once).
