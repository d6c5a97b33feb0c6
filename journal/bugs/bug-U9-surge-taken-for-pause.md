# A surge was taken for a pause

Model-written. Found by a model that tested overload. A regression of the fix for disk pauses.

**How it showed.** At 1,300 tx/s on 3,800 connections and one contended CPU, 15 to 28% of the arrivals of a surge's first 5 s timed out. In 0.2.0 it was under 4%, except in some clusters' first surge.

**Cause.** About half a second into a surge, the overloaded CPU delays disk threads for over 100 ms, and some intervals finish no request. Either counted as a pause, so the counter limit grew for 2 s, from about 130 to over 1,000.

**Failed attempts.** Exempting only the backlog that twice the paused time explains changed nothing on real processes. Also ignoring disk stalls within 16 CPU delays did not help, and refused counters during real disk pauses.

**Fix.** A backlog keeps the first cause that is detected. If it grew behind a long queue while requests finished, later pauses exempt nothing.

**Result.** In six surges, 0.05 to 0.3% timed out in five, and 3.3% in one that was its cluster's first. Three runs of the disk pauses had no failed counter.

**Test.** `PausesThatASurgeCausesDoNotExemptItsBacklog`.

**Cost.** A real disk pause during an overload lowers the limit, as in 0.2.0.

**Open.** At 4,000 tx/s, up to 3% of the first 5 s still time out; 0.2.0 lost about 2% at 3,000 tx/s. A likely cause is that the limit begins only after 280 ms of saturation. `overload/surge-start-times-out` shows it.

**Failed attempt, not kept.** The limit began as soon as a backlog was attributed to an overload, without the 280 ms. In six surges of 20,000 arrivals on 3,800 connections, 2 to 33 timed out.
Without the change, 50 to 104 did in five, and 3,191 (16%) in one. So the delay is a cause, but not the only one. After an idle period the limit would also start from its minimum of 32,
which by reading would refuse short bursts that are served today.
