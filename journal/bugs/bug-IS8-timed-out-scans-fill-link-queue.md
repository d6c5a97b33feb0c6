# IS8: replies to timed-out scans keep the link's queue full

Model-written. Found by a model-written tester of the fix for [IS2](bug-IS2-large-reads-suspend-site.md). It is also in 0.3.0.

**Symptom.** After 20 s of large scans that time out on a 100 Mb/s link, a scan of 160 KB fails for another 17 s, and for 11.5 s on 0.3.0. One office's scans also took the share of every other office on their node, which is the link's part of IS7.

**Cause.** Replies to scans and feeds got a `Route` without a deadline or an office, so `LinkScheduler` kept them for 60 s, in one queue per node. A scan that times out frees its admission slot, so the windows do not slow the load.

**Fix.** `ScanRead` and `ChangeRead` carry the timeout and the office, as `Read` does. A scan's read gets its page's whole timeout, not the remainder, because a read ahead outlasts its page. Replies to a node of 0.3.0 are not paced, and those to a scrub keep the former rule.

**Cost.** A read ahead that waits for the link for longer than that timeout is read and sent again.

**Tests.** `tests/regression/timed_out_scans_fill_link_queue.py`, `LinkReadOfManyVolumesTest.RepliesToTimedOut*` and `LinkReadTest.OfficesThatScanThroughOneNodeHaveEqualShares`. The three simulated tests fail without the fix.

## Gets of several volumes

The same tester saw 6 of 456 Gets of 4 MB succeed, from sixteen clients over two volumes.

| Cause | Fix |
|---|---|
| Each owner accepts or refuses its part by itself. The accepted part of a refused Get crossed the link, and made that owner refuse the next Get, whose other part was accepted. | The coordinator cancels the other parts with a `Read` without keys, which 0.3.0 answers harmlessly. In the simulator, 32 of 100 Gets succeed instead of 8; the link can carry 33. |
| A queue that emptied for a moment forgot its rate, and then accepted every waiting client. | The rate lasts for 1 s. On a lab, 12 Gets succeeded in 10 s before, 19 with the first fix and 22 with both, and 20, 39 and 12 timed out (one run each). |

Forcing the refused parts through instead was rejected: twelve owners would each admit their share of Gets to all twelve queues. The first burst on an idle link is still accepted whole, and its excess times out.

**Test.** `LinkReadOfManyVolumesTest.PartsOfRefusedGetsDoNotTakeTheLink`.
