Model-written.

# SIGTERM ended `twinstore changes` within a line

| | |
|---|---|
| Found by | A model that tested the clients. |
| Symptom | The next run's output continued half a JSON line. |
| Cause | The command had no signal handler. |
| Failed attempt | Deferring the signal for a whole page. The reproduction then hung, because its consumer waits for the exit before it reads. |
| Fix | Each change is flushed alone. Only a line that a pipe may take in part defers the first signal. |
| Tests | `test_terminated_changes_ends_with_a_whole_line` fails without the fix. |
| Cost | One `write` per change. If the consumer stops reading within a line of over 4 KiB, ending the command takes two signals. |
