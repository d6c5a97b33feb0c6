Model-written.

# A signal ended `restore` and `undo` without exit code 3

| | |
|---|---|
| Found by | A model that tested the operator's tools. |
| Symptom | SIGTERM ended a restore without saying that it may be partial. |
| Cause | Only `import` had a handler. |
| Fix | `restore` and `undo` share that handler from before their first write. |
| Tests | `test_terminated_restore_and_undo_exit_with_3` fails without the fix. |
| Cost | None. |
