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
| Second fix | A consumer that stopped within a line of over 4 KiB made the command need two signals. It now enlarges the pipe to the line, and waits for that much room before it defers the signal (`test_one_signal_ends_changes_whose_consumer_has_stopped`). |
| Cost | One `write` per change, and two more system calls per long line. |
| Impossible | A line beyond the kernel's `pipe-max-size`, 1 MiB by default, or one to a socket. It cannot be written whole without the consumer, so the first signal waits for that, and the second leaves a partial line. |
