Model-written.

# Restarted survivors served outdated records after a forced recovery

- **Found** by a model that tested operations (`operations/recover-serves-stale`).
- **Cause:** the survivors' map lacked their own eviction, so two reopened disk groups counted as evidence.
- **Fix:** a configuration of an earlier generation needs a member that was never reopened, or else every member that is not declared lost. `declare-lost` names the possible loss.
- **Test:** `tests/api/test_controller_recovery.py`. On 0.2.0 its read returns the outdated value. The reproduction passes.
- **Cost:** after a blackout and a recovery, volumes wait for the other site or for `declare-lost`, even if they are current.
- **Superseded:** this rule missed [rebuilt copies](bug-D4-recover-drops-rebuilt-copies.md) and [survivors that kept running](bug-D4-cut-off-survivors.md).
