# Wall clocks

The audit stepped two wall clocks by 600 s, and `stalenessMs` overstated by as much. We then read every use of wall time.

## Staleness

It was the difference between two wall clocks, of the node that opened the snapshot and of the one that served the page.

- *Let the copies report the pin's age.* A copy that applies the pin late understates it.
- *Carry the age in the token, and add the pause between pages.* Another node cannot measure that pause.
- *Chosen: the age at the first reply, on the opener's monotonic clock, repeated by every page.* It bounds what the scan misses at its start, which is what the API defined and all checkers used.

## Expiry of outcomes

Compaction dropped an outcome when the local wall clock passed its commit timestamp plus 24 hours. A clock that jumped forward by a day dropped fresh outcomes, so that a resend would apply twice.
One that jumped by a year and came back left the hybrid clock ahead, and outcomes then stayed for a year.

- *Limit the speed of each disk's expiry clock.* It does not help when the commit timestamps are behind.
- *Log elapsed time in each volume.* Exact, but the compaction filter would need a threshold per volume.
- *Chosen: hourly samples of the hybrid clock in the cluster map.* The active controller times them on its monotonic clock, and outcomes below the oldest of 27 expire. Nodes keep their timestamps above the
  latest sample, or a blackout with the clocks set back would start below it. The cost is one map revision an hour, and outcomes that stay for 26 to 27 hours. Without a controller quorum nothing expires.

## Other uses

| Use | Effect of a step |
|---|---|
| A volume's degraded time | It entered the figure. A controller now converts the map's wall time when it first sees it; skew between controllers at that moment remains. |
| Versions and lock order | None: they need only increase. |
| Scrub and verification schedules | A pass starts early or late. |
| The common pause of resynchronization senders | Senders with skewed clocks pause apart, which affects only the pacing. |
| Times of events, scrubs and backups; certificate validity | They are wall times by definition. |
| The generation of a forced recovery | It always exceeds the known one. The clock only orders it after a recovery that unreachable controllers made. |
