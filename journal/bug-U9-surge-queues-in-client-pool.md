# A surge queued in the C++ client, unseen by admission

Model-written. Found by a model that tested overload.

**How it showed.** At three times the capacity on 120 connections, 19 to 29% of the arrivals got no definite reply.

**Cause.** Requests waited for a connection in order of arrival, and were sent with almost no time left.

**Fix.** Once the oldest has waited 100 ms, the newest gets the next connection. A request that has waited half its timeout, while its node answered others, fails unsent with `resource_exhausted`.

**Tests.** `ClientSendsTheNewestOfABacklogAndRefusesTheOldestAsBusy`.

**Cost.** A burst that would have drained in the second half of its timeout now gets some busy errors.

**On real processes.** With 0.2.0 and the fix sharing one CPU, at 1,000 tx/s on 120 connections, 29% and 2.2% of the arrivals timed out. The reproduction allows 2%. On a loaded host it proves nothing, because its reference rate collapses.

**Open: the first seconds of a surge.** At 1,300 tx/s on 3,800 connections and one contended CPU, 17 to 28% of the arrivals of the first 5 s timed out, in 5 of 5 surges. In 0.2.0 only a cluster's first surge did that, and later ones lost at most about 1%. Exchanging the clients showed that the nodes cause it. A build without the exemption of pauses (`has_paused_` in `counter_limit.cc`) behaved as 0.2.0 does, so the fix for disk pauses is the cause.

**Failed attempts.** Exempting only the backlog that twice the paused time explains passed a new unit test, and changed nothing on real processes. Also ignoring disk stalls within 16 CPU delays did not help, and the case of disk pauses then had 9 refused counters. Neither was kept. Not tried: dropping the trigger "no request finished in an interval".
