# What slows a rebuild and its counters on separate machines

Model-written.

## Question

A rebuild on 48 machines took 1.5 times as long as plain TCP, with a counter p99 of 2.5 times the healthy one. What do the link's window and `share_cpu()` each cost or gain by themselves, what makes the tail, and what do the slowest transactions wait for?
One machine cannot tell, because its nodes share cores and one device, and have no network that competes for their cores. A quarter of the registry has the same load on each node, so it is the smallest cluster that answers.

## Result

e47858ed ran on 6 machines a site with 4 cores, a link of 2.5 Gb/s and 4 ms, 500 tx/s and 24 GB. The hypervisor withheld 7 to 14% of the mean machine.
Three rebuilds took 93, 92 and 91 s, against 76 to 78 s for plain TCP. The link carried 88 to 92% of its rate from the fifth second, and the second copies ended 3 to 5 s after it. So the slow start and the tail need 24 senders.

Healthy p99 moved between 62 and 130 ms within a minute, which hides any difference between whole runs. Two rebuilds therefore switched the variant on all machines every 3 s. Each cell has about 8,000 transactions.

| Variant | p90 / p99 in the first; second run, ms | Targets' loops queued, % |
|---|---|---|
| Default | 59 / 112; 54 / 133 | 14; 14 |
| Without `share_cpu()` | 54 / 115; 59 / 175 | 14; 17 |
| A scheduler slice of 0.1 ms for the loop and the log's threads | 55 / 99; 54 / 137 | 14; 12 |
| That slice, without `share_cpu()` | 51 / 92; 47 / 91 | 13; 12 |
| That, and the repair's threads at `SCHED_IDLE` | 58 / 122; 49 / 120 | 10; 11 |

`share_cpu()` neither gains nor costs anything measurable here, with 40% of the CPU time idle. It stays for [full CPUs](../decisions/rebuild-order.md). The short slice looked best, but gained nothing in a larger local sample.
The slowest transactions were not traced.
