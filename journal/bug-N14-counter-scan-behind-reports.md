# N14: a counter's large scan waits behind reports

Model-written. Found by a model that tested traffic across the link.

**How it shows.** On a 20 Mb/s link, two reports scan an 8 MB record. A counter's scan of 1.1 MB on the same node gets `resource_exhausted` in 6 of 8 attempts, while every report succeeds. 0.2.0 has the bug too.

**Cause, from reading.** `choose_reply_lane` put a counter's reply of over 1 MiB at the end of the bulk lane's FIFO queue, and admission control sheds no report for it.

**Same mistake.** Counters' large `Get` replies, and every read of a counter's replicated scan.

**Designs rejected, not tried.** A priority queue is not enough: one 8 MB message occupies this link for 3.2 s, longer than a counter's timeout. Replies of any size on the data lane would bring back [N10](bug-N10-repeated-large-replies.md). A fix must split large messages and interleave them.

**Fix.** Counters' large replies and replicated scan reads have a lane of their own, so TCP interleaves them with the reports'. In the reproduction, 12 of 12 counter scans and all reports succeed.

**Cost.** One more connection between two nodes once it is used. A counter gets a connection's share of the link, not priority on it.

**Not changed.** A counter's search of several volumes still reads at batch priority.

**Test.** `LargeMessageTest.LargeReadsOfCountersDoNotWaitBehindABatchReply`.

**Expected failure.** `ScanKnownIssueTest.CounterScanOfSeveralVolumesIsExpectedToWaitBehindBatchReads`.
