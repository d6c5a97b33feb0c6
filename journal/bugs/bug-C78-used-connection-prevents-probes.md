# C78: a call that reuses a connection to a paused node never probes

Model-written. Found by a model that tested the fixes of C73, C74 and C75.

**Symptom.** South was paused and one of North's two URLs was silent. A Python or TypeScript client that had made a call sent to South, the silent URL and South again, and then waited for its whole timeout. That hit about half of the clients: those that started at the silent URL.

**Cause.** A call probed only if none of its attempts had completed a handshake.

**Fix.** It also probes once it may start no further attempt: with three in flight, or with an empty retry budget. If the nodes in flight answer no probe and another URL does, it sends one more attempt there for free. A slow node answers probes, so its calls get no further attempt.

**Tests.** `test_attempts_on_established_connections_fail_over_to_the_url_that_answers`, "a new client finds the only URL that is not silent", and `regression.used_connection_prevents_probes` on real processes. All fail without the fix.

**Cost.** A client with such slow calls opens one empty TCP connection per URL, at most every 10 s. The attempt at the live URL starts after about 2.1 s. If the node answered probes shortly before its pause, calls do not leave it in this way until the next probes, up to 10 s later.
