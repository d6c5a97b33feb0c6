Model-written.

# Stalled report uploads got counters refused

| | |
|---|---|
| Found by | A model that tested tokens and input limits. |
| Symptom | Request heads at report priority, without bodies, made a node refuse every counter commit. Status showed no refusal. |
| Cause | All priorities, and requests without a token, reserved one buffer space, and the server refused before admission control saw the request. |
| Fix | Each priority has its own space; pages use that of reports. A refusal counts in the statistics of its priority. Counting only the bytes received would not help against a sender that stalls before its last byte. |
| Tests | `HttpTest.StalledReportsLeaveTheBufferSpaceOfCounters`, which fails with one shared space, and `BodyHasThePriorityOfItsCallAndItsRefusalIsCounted`. |
| Cost | Buffered bodies may take 704 MiB instead of 512. Batch work and reports have less space than before. |
