# A rebuild kept the link while counters failed (B14, B15, F13, F16)

Model-written. Found by a model that tested overload.

**How it showed.** North was wiped and rebuilt under load. On 50 Mb/s with a 5 ms buffer, 4 to 9% of counter transactions failed while resync sent 30 Mb/s. On 20 Mb/s with a 100 ms buffer, 13 to 27% failed.

**Cause.** The link rate followed heartbeat delay alone. A shallow buffer never reaches its threshold, and a buffer that stays full becomes its minimum round trip. Refused counters lowered only the number of fetches.

**Fix.** `SendRate::yield_rate` cuts the rate while counters are slow or refused, or batch work is shed, and the link is full. The evidence for a full link needs no buffer: a backlog on a data lane across it, or acknowledgements of fragments that come 20 ms later than the lowest round trip of the last five minutes.

**Rejected.** Refusals and the lanes' backlog alone: in a trace, the mean latency had tripled before either showed. Slow counters alone: a stopped volume or slow disks would then starve a rebuild on an idle link.

**Tests.** `RepairPacer.YieldsToLiveTraffic*`, and `CountersThatAreSlowForAnotherReasonLeaveItMostOfTheLink`. On real processes no counter failed on either link.

**Cost.** Resync fell from 29 to 18 Mb/s and from 7.0 to 3.1 Mb/s on those links (one run each, on a busy host). Counter p99 was still 0.6 to 0.7 s. While live traffic alone fills the link, repairs across it get 1 Mb/s. The 48-machine rebuild was not repeated.
