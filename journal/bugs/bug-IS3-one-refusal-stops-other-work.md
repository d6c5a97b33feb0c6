# IS3: one client's refusals stop batch work and large counter requests

Model-written. Found by a model-written tester of 0.3.0.

**Symptom.** Two searches a second with a 50 ms timeout stopped all batch work and backups. One office's flood of one node stopped every large counter request in both sites, and so did a surplus of searches.

**Cause.** A scan that misses its deadline gets a busy reply, and any busy reply to a counter's read made every node refuse background work for a second. The windows of large counter requests paused whenever any node refused any counter request.

**Fix.** A busy reply under a timeout below 400 ms is no evidence of load. It counts as `CLIENT_TIMEOUTS_TOO_SHORT`, as other failures did. The windows of large counter requests no longer pause.

**What failed.** That alone still refused 23 of 69 uploads, with a median of 0.9 s. The flood's queue raises the cluster's mean counter latency, so the pressure shrank the windows to their 5% of the time.
Taking the pressure of the node alone would not help when all nodes have a surplus of searches. Always starting one request at a time still refused 16 of 62: the flooded node is a member of every volume, so an upload took 0.4 to 2 s whatever the concurrency.
These windows therefore always have room for one request, or for 5 MiB.

**Slow uploads.** About a tenth were still refused or late. The flooded node acknowledges a fragment only after a turn of its loop, and the sender's window took every delay over 25 ms for a queue on the link, and shrank toward 32 KiB.
An acknowledgement now carries the loop's queueing delay, which `TransferWindow` discounts unless the heartbeats are late too. The window's size was not logged: the evidence is the code, `TransferWindowTest.BusyEventLoopIsNoQueue`, and the script's results.
Before, 5 of 59 and 4 of 48 uploads failed, with a p99 of 1.4 and 1.9 s. Afterwards none of 168 failed in three runs, with a p99 of 0.8 s, on a machine that was also less loaded.
The median stays near 0.5 s. The likely cause is that a loop reads 256 KiB of a bulk lane in each turn, and an upload waits for every member.

A tester then showed that an unconditional minimum was a regression: with uploads beyond a 30 Mb/s link, 29 to 33 committed instead of 118 to 127, and the others timed out. So the minimum applies only while small counter requests are refused or a peer's loop is overloaded. `SlowLargeCounterRequestsRunAloneWithoutAnOverload` shows it.

**Cost.** In an overload, each node runs that much of large counter reads, and of commits, beside the small ones.

A flood with ordinary timeouts still paused batch work and backups, which is [IS7](bug-IS7-one-flood-pauses-batch-work.md).

**Tests.** `AdmissionTest.SearchThatMissesAShortTimeoutPausesNothing` and `FloodOfOneNodeRefusesNoLargeCounterRequestOfAnother`.
