Model-written.

# SIGTERM ended `twinstore changes` within a line

| | |
|---|---|
| Found by | A model that tested the clients. |
| Symptom | The next run's output continued half a JSON line. |
| Cause | The command had no signal handler. |
| Fix | The first signal waits until the page and its token are written. A second ends the command at once. |
| Tests | `test_terminated_changes_ends_with_a_whole_line` fails without the fix. |
| Cost | With a consumer that has stopped reading, it takes two signals. |
