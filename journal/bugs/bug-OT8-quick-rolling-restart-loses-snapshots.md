# OT8: a quick rolling restart loses the snapshots of open scans

Model-written. Found by a model-written tester of the fix for IS1. It is also in 0.3.0. **Open.**

**Symptom.** With 60 open scans and 8 s between nodes, 27 failed with `aborted`, and 21 on 0.3.0. None gave a wrong result.

**Cause.** A copy takes one transfer at a time, and the next begins with the next offer, a second later. Status exits with 0 before the returned copy has the snapshots (K10).

**Not tried.** Ask for the next offer at the end of a transfer, and count a copy's missing snapshots in status.

**Test.** `tests/known_issues/quick_rolling_restart_loses_snapshots.py`.
