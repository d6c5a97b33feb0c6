# C67: a new Python or TypeScript client tried silent URLs one at a time

Model-written. A lead from testing the clients, reproduced by the model that fixed it.

**Symptom.** With 23 of each site's 24 URLs silent, 14 of 16 new clients failed their first call, and some failed for over 40 s. The C++ client needed under 0.9 s.

**Cause.** A call tries at most three URLs, and a client learns the routes only after a success. In TypeScript, an admin call's timeout did not even move the selection to the next URL.

**Fix.** If two attempts have no handshake, or a call ends without one, the client probes all URLs. Hedges, and calls to a suspect site, then prefer one that answered. All 32 first calls succeeded within 1.4 s, with dropped packets and with listeners that never accept.

**Rejected.** Probing `/healthz`: an overloaded node defers handshakes, so each new client would add 48. A probe instead half-closes an empty TCP connection, and the node closes it before its handshake queue.

**Tests.** `test_first_call_succeeds_although_most_urls_are_silent`, `test_calls_without_a_hedge_find_the_url_that_answers`, "a new client finds the only URL that is not silent" and `ProbeWithoutDataDoesNotWaitBehindHandshakes`.

**Cost.** One TCP connection per URL, at most every 10 s. Such a call's third attempt starts 300 ms later. An admin call that changes something has one attempt, so a new client's first ones can still time out.
