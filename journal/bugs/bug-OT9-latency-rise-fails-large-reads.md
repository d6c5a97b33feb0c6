# OT9: large reads across the link fail after its latency rises

Model-written. Found by a model-written tester of the fix for [IS2](bug-IS2-large-reads-suspend-site.md), which introduced it. No release has it for reads.

**Symptom.** The round trip rises from 2 to 40 ms at 1 Gb/s, and 0 of 6 Gets of 3 MB succeed. 0.3.0 serves 109 of 109, and so does a link that has 40 ms from the start.
With a constant jitter of 20 ms, 4 of 5 fail.

**Cause.** `TransferWindow` took all delay above the minimum of 5 to 10 minutes for its own queue, and stayed at 32 KiB. Staged uploads have had the same rule since 0.3.0.

**Fix.** [`CongestionWindow`](../decisions/congestion-window.md) measures the base delay a few times a second, while all senders shrink their windows together. Reads and uploads both use it.
After the rise, all of about 90 Gets in 10 s succeed (three runs). With the jitter, all 24 do (one run).

**What failed.** As feared, an early version let 24 senders raise each other's base delay, up to 700 ms. The decision has the cause.

**Cost.** After a large rise, transfers are slow for 1 to 3 s. The decision lists the other costs.

**Tests.** `tests/regression/latency_rise_fails_large_reads.py`, `LinkReadTest.LargeGetsUseTheLinkAfterItsLatencyRises` and `TransferWindowTest.*`.
