# Reruns of a committed helper id said `aborted`

Model-written. Found by a model that tested the clients.

**How it showed.** After 80 conflicts under one id, a new client never reached the round that had committed.

**Cause.** It took each stored failure for a new conflict, and slept up to 128 ms for it.

**Fix.** From a run's third round on, the three helpers find the last stored round by exponential search with `GetTransaction`. The timeout bounds the search.

**Tests.** `RerunSkipsToTheLastStoredRound`, and its Python and TypeScript equivalents.

**Cost.** One lookup for each conflict after a run's second, if the caller chose the id.
