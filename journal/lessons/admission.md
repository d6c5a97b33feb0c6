# Lessons: admission and overload

Model-written, from the linked entries. Most figures are from single runs. Those of lessons 5 to 7 are simulated unless stated.

1. **Priority belongs in the queues.** With one FIFO, counters were protected only by delay targets of 3 and 4 ms, which lie inside a shared machine's jitter. Beside 2 tx/s, an import ran at 35% of its idle rate.
   Background work is now judged by its effect on counters. [Source](../decisions/scheduling.md#problem)
2. **Make requests wait before they start.** They used to wait for 1 s or more inside the saturated resource, beyond the delay of hedges and repeated messages. At twice a slow link's capacity, goodput was about half of it.
   A queue in front only helps with a short window behind it. [Source](../decisions/counter-window.md#the-cause)
3. **Debt that no queue shows still needs a signal.** With admission off, the first 30 s of an outage looked healthy, and then RocksDB stalled. With it on, batch work was admitted until that stall, and 7% of counters failed.
   [Source](../decisions/admission-control.md#an-overload-of-the-disks)
4. **Long latency does not prove an overload.** On 48 real machines that were 60% idle, a site's loss failed 396 of 16,000 transactions as overloaded. A smaller window does not help a slow machine. A long target while nothing shows a backlog
   took a simulated case from 133 failures to none. [Source](../decisions/counter-stages.md#problem)
5. **A backlog can hide in the sockets.** With one target of 200 ms, a full CPU formed no queue, its rising latency was learned as the unloaded one, and up to 49% timed out. A late event loop now counts as saturation.
   [Source](../decisions/counter-stages.md#what-failed)
6. **Probe the unloaded latency on all nodes together.** Nodes that probed at different times measured each other's backlog, and the target rose from 100 to 314 ms in 5 s. [Source](../decisions/counter-window.md#the-unloaded-latency)
7. **Refusals cost CPU, so the excess must stay in the clients.** In a storm at five times one CPU's capacity, goodput was 13 to 24% without the client's throttle, and 101% with it.
   Real processes that share a core still [miss the gate](../decisions/shared-cpu-overload.md), since a small window makes small batches. [Source](../decisions/counter-stages.md#each-parts-gain)
8. **Niceness holds only inside a scheduling group.** Sixteen busy loops at niceness 16, each in its own session, raised the median from about 2.5 ms to 2,562. With a sleep every 0.2 ms it was 8.
   [Source](../decisions/repair-latency.md#the-cause)
9. **A lower priority defers work, and does not remove it.** `SCHED_IDLE` for flushes and compactions improved p99, but after 30 s the cell writes were seconds behind. [Source](../decisions/admission-control.md#a-queue-for-batch-work-and-reports)
