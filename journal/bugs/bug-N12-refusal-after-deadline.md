Model-written.

# A refused commit was reported as an unknown outcome

| | |
|---|---|
| Found by | `LostVolumeTest`, which failed once on a loaded host. |
| Symptom | A commit to an unavailable volume ended with "the outcome is unknown", although nothing applied. |
| Cause | By reading, the router could give up just before the refusal in two ways. A forwarded commit's margin was a tenth of its timeout, which is less than one tick for a client's last retry. And the router read the clock later than its local coordinator. |
| Failed attempt | A margin of 0.1 s. A model that tested it showed that commits with a 200 ms timeout then ended after 60 ms. |
| Fix | The margin is at least one and a half ticks. The router uses the time from before the coordinators' tick. |
| Tests | `RefusalOfAForwardedCommitPrecedesAShortDeadline` fails without the margin. The second race has no test, because simulated time stands still within a tick. |
| Cost | A forwarded commit with a timeout under 0.3 s ends up to 0.03 s earlier. |
