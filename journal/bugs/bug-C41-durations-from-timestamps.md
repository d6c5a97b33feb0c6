# After a clock step, a node trusted an outdated map ten times as long

Model-written. Found by a model that tested the core.

**How it showed.** All wall clocks stepped back by 60 s. A node that had been paused for 2 s refused a new token as `unauthenticated`.

**Cause.** Four durations were differences of hybrid timestamps, which advance at a tenth of real time after such a step: the age of a map confirmation, the wait for one, the isolation timeout of a scan, and the age of a change that a feed withholds.

**Fix.** The first three use the monotonic clock. A change has only its timestamp, so `HybridClock::estimate_past_timestamp` converts the age at the current rate of timestamps.

**Tests.** `MapConfirmationTest` and `AbortedAddTest`, with a step of -60 s.

**Cost.** None.
