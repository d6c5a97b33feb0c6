# The surge queues in the client's pool, unseen by admission (B14, A21)

Model-written. Found by a model that tested overload. Line numbers are those of commit d791b1c.

**Open.** Its expected failure is `tests/known_issues/overload/surge-queues-in-client-pool.py`. No fix has been merged.

**Steps.** South alone, on one CPU. Offer three times the reference goodput, starting on 120 connections.

**Got.** 19 to 29% of arrivals get no definite reply, with at most 5 busy replies in the first 15 s. One run at 4,000 tx/s had goodput 0 for 5 s. **Expected.** Busy replies and steady goodput.

**Repeated** 3 of 3. The control (3,800 open connections) has under 0.2% timeouts.

**Cause.** A node limits only requests in progress: 300 ms of its finish rate, doubled for commits and again for small offices (`src/admission/counter_limit.cc:29`, `:64`). Fewer connections than that never reach it, so nothing is refused. The backlog waits first-in first-out in the C++ client (`src/net/http_client.cc:283`; 65,536 calls, 4 dials at a time). Requests then arrive nearly expired: reads succeed and their commits time out. Expired requests count as finished (`counter_limit.cc:46`), which raises the limit as the pool grows.
