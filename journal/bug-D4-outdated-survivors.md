Model-written.

# Restarted survivors served outdated records after a forced recovery

- **Found** by a model that tested operations (`operations/recover-serves-stale`).
- **Cause:** the survivors' map lacked their own eviction, so two reopened disk groups counted as evidence.
- **Fix:** a configuration of an earlier generation needs a member that was never reopened, or else every member that is not declared lost. `declare-lost` names the possible loss.
- **Test:** `tests/api/test_controller_recovery.py`. On 0.2.0 its read returns the outdated value. The reproduction passes.
- **Cost:** after a blackout and a recovery, volumes wait for the other site or for `declare-lost`, even if they are current.
- **Not detectable:** survivors that kept running while cut off from the other site and the witness. They receive the same messages whether that side failed at the cut or served for a day after it, so only the operator can know. The command names this loss before it is confirmed, and the event `CONTROLLERS_RECOVERED` records it. Copies that only the lost revisions name are not consulted.
