Model-written.

# A refused commit was reported as an unknown outcome

| | |
|---|---|
| Found by | `LostVolumeTest`, which failed once on a loaded host. |
| Symptom | A commit to an unavailable volume ended with "the outcome is unknown", although nothing applied. |
| Cause | By reading, the router could give up just before the refusal in two ways. A forwarded commit's margin was a tenth of its timeout, which is less than one tick for a client's last retry. And the router read the clock later than its local coordinator. |
| Fix | The margin is at least 0.1 s, or half of a shorter timeout. The router uses the time from before the coordinators' tick. |
| Tests | `RefusalOfAForwardedCommitPrecedesAShortDeadline` fails without the margin. The second race has no test, because simulated time stands still within a tick. |
| Cost | A forwarded commit with a timeout under 1 s waits up to 0.08 s less for its locks. |
