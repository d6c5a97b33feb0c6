# C82: on a slow link, a call times out before it probes

Model-written. Found by a model that tested the fixes of C76, C77 and C78. Open.

**Symptom.** South is paused, one of North's two URLs is silent, and the client's mean latency has been 150 ms. With the default timeout of 3 s, the first call of about half of the Python clients fails. Their second calls succeed.
The TypeScript client has the same schedule. It failed first calls in 5 of 80 random episodes, whose cause was not isolated.

**Cause.** A call on established connections probes only when its fourth attempt is due, after 6 hedge delays or 24 mean latencies, and the attempt at the live URL follows 300 ms later.
That exceeds 3 s from a mean latency of about 113 ms. This remains of C78.

**Fix.** None was attempted. Probing when the third attempt starts would find the live URL sooner. A longer timeout avoids the failure.

**Test.** `known/slow_link_delays_probes`, an expected failure. It is not strict, because each client starts at a random URL. With `--control` the link has no delay, and no call fails.
