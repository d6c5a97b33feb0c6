Model-written.

# TLS key updates took a node off the commit path

| | |
|---|---|
| Found by | A model that tested tokens and input limits. |
| Symptom | 150,000 key updates on one connection without a token caused `NODES_SLOW`. |
| Cause | A connection's budget per turn counts bytes, but each key update of 27 bytes derives keys. |
| Fix | The connection is closed beyond 32 key updates at once, or one a second. |
| Tests | `HttpTest.ClosesAConnectionThatSendsManyKeyUpdates`, which gets a response without the fix. |
| Cost | A callback for each TLS record. |
