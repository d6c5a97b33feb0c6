# `controller recover` on a damaged etcd database never ends, and fences the intact survivor

Model-written. Found by a model that tested long-running clusters. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/aging/recover_on_damaged_database.py`. No fix has been merged.

**Promise:** F24 ("from the latest map of it or any reporting node").

**Steps:** all controllers lose power; North and the witness stay down. South's nodes keep running. Zero the pages of south-c1's `snap/db`; its log, and south-c2, are intact. Run and confirm `recover` on south-c1.

**Expected:** a quorum, from a node's map, or a refusal that names south-c2.
**Got:** it is accepted. south-c1 stays `stopped`, and south-c2 is `fenced`. A second `recover` changes nothing. `controller list` never mentions the damage.

**Repeated:** 2 of 2, and once with five damaged databases. Control (no damage): passes.

**Cause:** `has_current_data` (`start_policy.cc:157`) looks only at the log, and ignores `needs_replacement`. So `start_policy.cc:253` accepts, and `supervisor_recovery.cc:70` announces the new generation before the map is extracted. `supervisor.cc:254` then retries the forced etcd without end, and `supervisor_recovery.cc:118` ignores the nodes' map meanwhile.

**Same mistake:** with three damaged databases, `controller list` gave "enough members are present to detect a rollback" as the reason for `stopped`, and `confirm-restart` was accepted without effect.
