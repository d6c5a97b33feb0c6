# One sync and the new outcomes, against 160e5a6

160e5a6 and 09c68b7 ran alternately, three times each, on one otherwise idle virtual machine with 32 AMD EPYC cores. Cells give the median and the range.
No transaction failed, no disk was evicted and no site was suspended, also at 18,000 tx/s, where the CPUs are saturated.

| | 160e5a6 | 09c68b7 |
|---|---|---|
| p50 at 2,000 tx/s, ms | 16.3 (16.0 to 16.7) | 14.9 (14.6 to 14.9) |
| p99 at 2,000 tx/s, ms | 33 (27 to 37) | 20 (20 to 21) |
| Commit p50 at 2,000 tx/s, ms | 11.9 (11.5 to 12.1) | 10.3 (10.1 to 10.3) |
| p50 at 12,000 tx/s, ms | 32 (31 to 34) | 29 (27 to 29) |
| p99 at 12,000 tx/s, ms | 182 (123 to 185) | 156 (147 to 217) |
| p50 at 18,000 tx/s, ms | 52 (48 to 57) | 49 (42 to 50) |
| p99 at 18,000 tx/s, ms | 209 (187 to 235) | 205 (143 to 215) |
| CPU of a whole run, s | 616 (609 to 618) | 602 (589 to 602) |

The gains at 2,000 tx/s and in the median at 12,000 lie outside the ranges; the others do not. 0.2.0 had 14.9, 26 and 37 ms in [an earlier series](cost-of-fixes.md), so
the design load is back at its level, and saturation is not.

Two changes act against each other here: [one sync](../decisions/one-sync.md) removes messages, and [each outcome](../decisions/exactly-once.md) now lists its keys. Neither was timed alone;
6fd1b04 against c173f70 would isolate the first. The benchmark sends plain commits, so it does not show the volume that an outcome key saves.

```sh
twinstore-lab up --dir /tmp/lab --nodes-per-site 6 --cache-mib 256 --write-buffer-mib 256 --link-rtt-ms 4
printf '2000 8000\n12000 10000\n18000 10000\n' | twinstore-bench load twinstore /tmp/lab/client.json --keyspace state --key-count 200000
```
