# N18: faults of huge pages block the event loop

Model-written. `MemoryLimitTest` found it in CI.

**Symptom.** On a virtual machine, a single put of 8 MiB stopped a node's heartbeats for 0.55 s, and the healthy node was evicted.

**Cause.** The allocator asked for transparent huge pages. On that machine, a program touched new memory at 80 to 120 MiB/s with them,
or 20 ms per fault, and at 800 to 1,700 MiB/s without. Whether compaction or the hypervisor took that time was not determined.

**Fix.** The allocator refuses huge pages (`thp:never`), also where the system enables them for all processes.

**Cost.** Huge pages had saved 7 to 15% of the CPU time per transaction ([throughput.md](../measurements/throughput.md)).

**Test.** `MemoryLimitTest.test_nodes_use_no_huge_pages`. With this fix and N17's, `/healthz` never took 0.25 s in two runs of `MemoryLimitTest`
at a load average of 25. Before, it did so 13 times in one run.
