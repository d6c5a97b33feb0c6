Model-written.

# The webhook missed a code that became critical

| | |
|---|---|
| Found by | A model that tested monitoring. |
| Symptom | `COUNTERS_REFUSED` was posted only as degraded (`webhook_misses_escalation`). |
| Cause | The policy compared names. |
| Fix | It compares each code with its health. |
| Test | `CodeThatBecomesCriticalIsPostedAtOnce`, which gets no post without the fix. |
| Rerun | The script passes. |
| Cost | None. |
