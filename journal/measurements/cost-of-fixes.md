# What the fixes since 0.2.0 cost

d791b1c (0.2.0) and 8119561 ran alternately, three times each, on one otherwise idle virtual machine with 32 AMD EPYC cores.
Cells give the median and the range. No transaction failed in any step.

| | 0.2.0 | 8119561 |
|---|---|---|
| Rebuild of an empty site, s | 6.93 (6.92 to 7.12) | 7.09 (6.98 to 7.15) |
| p50 at 2,000 tx/s, ms | 14.9 (14.9 to 15.1) | 16.7 (16.3 to 16.8) |
| p99 at 2,000 tx/s, ms | 19 (19 to 22) | 26 (25 to 48) |
| p50 at 12,000 tx/s, ms | 26 (26 to 27) | 33 (32 to 34) |
| p99 at 12,000 tx/s, ms | 178 (143 to 182) | 183 (178 to 205) |
| p50 at 18,000 tx/s, ms | 37 (37 to 39) | 54 (51 to 56) |
| p99 at 18,000 tx/s, ms | 142 (132 to 226) | 219 (207 to 350) |

## Before the durability sync

eb1543d ran against 0.2.0 in the same way. No transaction failed.

| | 0.2.0 | eb1543d |
|---|---|---|
| Rebuild of an empty site, s | 7.00 (6.82 to 7.02) | 6.90 (6.88 to 6.95) |
| p50 at 2,000 tx/s, ms | 14.8 (14.8 to 14.9) | 15.1 (14.9 to 15.2) |
| p99 at 2,000 tx/s, ms | 20 (20 to 22) | 22 (21 to 36) |
| p50 at 12,000 tx/s, ms | 25 (25 to 26) | 28 (27 to 32) |
| p99 at 12,000 tx/s, ms | 131 (93 to 144) | 132 (121 to 143) |
| p50 at 18,000 tx/s, ms | 35 (34 to 35) | 40 (38 to 51) |
| p99 at 18,000 tx/s, ms | 191 (191 to 238) | 107 (107 to 171) |

The median latency rose by 2% at the design load and by 12 to 15% near saturation. The likely cause is E7's fix, which adds a cross-site
message to each commit log entry; it was not measured alone. The highest sustained rate was not searched.

```sh
twinstore-lab drill rebuild-storm --scenario constant-link --data-mb 400 --link-mbit 1000 --rate 500 --phase-duration 3 --correctness-only
twinstore-lab up --dir /tmp/lab --nodes-per-site 6 --cache-mib 256 --write-buffer-mib 256 --link-rtt-ms 4
printf '2000 8000\n12000 10000\n18000 10000\n' | twinstore-bench load twinstore /tmp/lab/client.json --keyspace state --key-count 200000
```

## The durability sync (E7)

e78870f and 7286b04, which adds that sync, ran in the same way. The host was noisy: runs waited 2 to 128 CPU seconds for it, so the ranges are wide.

| | e78870f | 7286b04 |
|---|---|---|
| Rebuild of an empty site, s | 7.05 (7.05 to 7.10) | 6.95 (6.85 to 7.10) |
| p50 at 2,000 tx/s, ms | 16 (15 to 20) | 19 (17 to 24) |
| p99 at 2,000 tx/s, ms | 27 (23 to 36) | 43 (37 to 48) |
| p50 at 12,000 tx/s, ms | 42 (27 to 57) | 63 (41 to 68) |
| p50 at 18,000 tx/s, ms | 70 (46 to 74) | 88 (84 to 109) |
| Failed at 18,000 tx/s | 0 | 2.9% in one run |

On modelled hard disks and a busy machine, one run each, the median commit rose from 25 to 39 ms at 50 tx/s, and from 33 to 53 ms at 400 tx/s.
