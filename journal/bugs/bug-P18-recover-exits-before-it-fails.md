# P18: `controller recover --confirm` exited with 0 before it failed

Model-written. Found by a model that tested controller recovery.

**Symptom.** The command succeeded, but only `controller list` said that no map was recent enough.

**Cause.** The controller reads the map after it has replied.

**Fix.** The command polls until the recovered map is stored, and otherwise exits with 1 and the reason.

**Cost.** It takes a few seconds, and at most a minute.

**Test.** `NoRecentMapTest` in `tests/api/test_controller_recovery.py`.
