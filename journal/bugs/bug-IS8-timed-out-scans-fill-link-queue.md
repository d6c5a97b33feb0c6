# IS8: replies to timed-out scans keep the link's queue full

Model-written. Found by a model-written tester of the fix for [IS2](bug-IS2-large-reads-suspend-site.md). It is also in 0.3.0. **Open.**

**Symptom.** After 20 s of large scans that time out on a 100 Mb/s link, a scan of 160 KB fails for another 17 s, and for 11.5 s on 0.3.0.

**Cause, by reading.** Replies to scans and feeds get a `Route` without a deadline, so `LinkScheduler` keeps them for 60 s, in one queue per node. A scan that times out frees its admission slot, so the windows do not slow the load.

**Not tried.** Send the request's remaining time with it, as `Read` does.

**Test.** `tests/known_issues/timed_out_scans_fill_link_queue.py`.
