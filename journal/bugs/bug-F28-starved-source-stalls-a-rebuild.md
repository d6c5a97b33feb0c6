# F28: a source that is starved of CPU stalls the end of a rebuild

Model-written, from [one run on separate machines](../measurements/where-the-time-goes.md#5786da36).

**Symptom.** The rebuild of an empty site had moved 99% of 110 GB after 134 s, and was unfinished when the observation ended at 208 s. Three sources had data waiting for the link throughout,
and mostly sent under 1 MB/s, against 50 for the others. The hypervisor withheld 21 to 41% of these machines, and their round trip across the link was 12 ms instead of 5.

**Cause.** A starved machine delays nearly all of its round trips, but a few are short. `LinkWindow` kept those as its minimum, and took the rest for a queue. The windows on the machines were not recorded.
The pacer's model reproduces it with a source that is 8 ms late 90% of the time: it gets 1% of the mean rate. Independent pauses, as `--pause-percent` makes them, do not reproduce it in the model, because most intervals keep a short round trip.

**Fix.** [`CongestionWindow`](../decisions/congestion-window.md) compares round trips with what its probes typically find, and keeps at least half of the site's mean rate. That source now gets 64% of the mean.
Targets also [move their fetches away from a slow source](../decisions/rebuild-order.md#slow-sources).

**Tests.** `SiteRebuildTest.F28*`, `RepairPacer.StarvedSourceKeepsAShare` and `RareShortRoundTripsAreNotTheBaseDelay`.
