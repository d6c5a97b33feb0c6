# OT9: large reads across the link fail after its latency rises

Model-written. Found by a model-written tester of the fix for [IS2](bug-IS2-large-reads-suspend-site.md), which introduced it. **Open. It must be fixed before a release.**

**Symptom.** The round trip rises from 2 to 40 ms at 1 Gb/s, and 0 of 6 Gets of 3 MB succeed. 0.3.0 serves 109 of 109, and so does a link that has 40 ms from the start.
With a constant jitter of 20 ms, 4 of 5 fail. With 10 ms, they take 0.71 s instead of 0.12 s.

**Cause.** `TransferWindow::handle_ack` takes all delay above the minimum of 5 to 10 minutes for its own queue, and every late acknowledgement shrinks the window. It stays at 32 KiB.
Staged uploads have had the same rule since 0.3.0; they were not run.

**Not tried.** `LinkWindow` resets its minimum when a delay outlasts its lowest rate. Here, by reasoning, two senders could then raise each other's minimum without a bound, which would bring IS2 back.
The window should test whether a decrease removes the delay. F28 needs the same, so one mechanism could replace both windows.

**Test.** `tests/known_issues/latency_rise_fails_large_reads.py`.
