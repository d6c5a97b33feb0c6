# Recover serves stale

Model-written. Found by a model that tested the operator's tools. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/operations/recover-serves-stale.py`. No fix has been merged.

**B7, B4, G7.** After `controller recover`, a formerly evicted site serves outdated records, and nothing reports a loss.

Steps: put `valid`. South loses power. Put `revoked` (acknowledged in North). North and the witness lose power; South returns. Run `controller recover` as documented. No `declare-lost` or `accept-loss`.

Got: `get` returns `valid`. Neither the command's warning, status nor events mention lost writes.
Expected: `revoked`, or volumes that wait until the operator accepts the loss. North's disks were intact.

Repeated: 3 of 3. Control (South up during the write) passes, 1 of 1.

Cause: `check_forced_recovery` (`start_policy.cc:236-256`) accepts the survivors' map as the latest, although all of them were down while the absent majority could commit. That map lacks South's eviction, so two reopened groups satisfy `evidence_tally.h:23`. The warning (`controller_commands.cc:102`) and controllers.md cover only a site that still runs.
