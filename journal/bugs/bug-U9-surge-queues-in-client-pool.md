# A surge queued in the C++ client, unseen by admission

Model-written. Found by a model that tested overload.

**How it showed.** At three times the capacity on 120 connections, 19 to 29% of the arrivals got no definite reply.

**Cause.** Requests waited for a connection in order of arrival, and were sent with almost no time left.

**Fix.** Once the oldest has waited 100 ms, the newest gets the next connection. A request that has waited half its timeout, while its node answered others, fails unsent with `resource_exhausted`.

**Tests.** `ClientSendsTheNewestOfABacklogAndRefusesTheOldestAsBusy`.

**Cost.** A burst that would have drained in the second half of its timeout now gets some busy errors.

**On real processes.** With 0.2.0 and the fix sharing one CPU, at 1,000 tx/s on 120 connections, 29% and 2.2% of the arrivals timed out. The reproduction allows 2%. On a loaded host it proves nothing, because its reference rate collapses.
With the [fix for the start of a surge](bug-U9-surge-taken-for-pause.md), at most 0.7% timed out at 2,000 tx/s.

**Checked again, on a loaded host.** In three runs of `surge_queues_in_client_pool.py`, 1, 4 and 202 of about 28,000 arrivals timed out, at most 0.8%, and 1 in the control. The script failed twice only by its other criterion, with 47% and 37% of the reference goodput, against 58% in the control.
So no further fix of the pool was tried, and the script stays an expected failure. Python, TypeScript and Java have no limit on connections, and so no small pool.
