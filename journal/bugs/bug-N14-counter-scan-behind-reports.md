# N14: a counter's large scan waits behind reports

Model-written. Found by a model that tested traffic across the link.

**How it shows.** On a 20 Mb/s link, two reports scan an 8 MB record. A counter's scan of 1.1 MB on the same node gets `resource_exhausted` in 6 of 8 attempts, while every report succeeds. 0.2.0 has the bug too.

**Cause, from reading.** `choose_reply_lane` put a counter's reply of over 1 MiB at the end of the bulk lane's FIFO queue, and admission control sheds no report for it.

**Same mistake.** Counters' large `Get` replies, and every read of a counter's replicated scan.

**Designs rejected, not tried.** A priority queue is not enough: one 8 MB message occupies this link for 3.2 s, longer than a counter's timeout. Replies of any size on the data lane would bring back [N10](bug-N10-repeated-large-replies.md). A fix must split large messages and interleave them.

**Fix.** Counters' large replies and replicated scan reads have a lane of their own, so TCP interleaves them with the reports'. In the reproduction, 12 of 12 counter scans and all reports succeed.

**Cost.** One more connection between two nodes once it is used. A counter gets a connection's share of the link, not priority on it.

**Scans of several volumes.** A model that tested the transport found that a counter's scan of 20 small records in two volumes still failed in 7 of 17 attempts.
The coordinator lowered its reads to batch priority, which also selected the reports' lane. A read now carries the caller's priority, which selects the lane, and the owner lowers only its disk priority.
In the reproduction, 20 of 20 scans and all reports succeed. These replies now share a lane with counters' large replies, and can wait behind them.

**Disk priority.** Such a scan read the disks at batch priority, because the reads of many volumes would fill the disks' queues for counters. Up to 8 on each disk now keep counter priority.
A busy reply to a counter's scan also stops batch work and reports for 1 s.

**Test.** `LargeMessageTest.LargeReadsOfCountersDoNotWaitBehindABatchReply` and `MultiVolumeScanLaneTest.CounterScanDoesNotWaitBehindAReportScanReply`.
`SlowOwnerScanTest.CounterScanOfSeveralVolumesPassesBatchReadsWithAFewOnEachDisk`.
