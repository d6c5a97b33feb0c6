# Status

Model-written. This is release 0.3.0. [known-issues.md](../docs/known-issues.md) lists the open bugs, and [lessons/](README.md) what the others taught.
No known bug loses an acknowledged write, or gives a wrong answer within the [guarantees' assumptions](../docs/guarantees.md). **The speed goals are missed.**
On one site that has also lost a node, 2,000 tx/s and 20,000 lookups a second are served, with 3 of 80,000 transactions failed. While that site rebuilds a disk group too, 0.2% and 7% fail. Nothing has run with more than 111 GB.

## Figures

[performance.md](../docs/performance.md) and [scale.md](../docs/scale.md) have the methods and all runs. Bold marks a missed gate.

| Measure | 160e5a6 | 0.3.0 | Gate |
|---|---|---|---|
| Highest rate with p99 under 50 ms, one disk, tx/s | 9,300 | 14,500 | |
| The same against PostgreSQL; with both in memory | 0.6x | **0.9x; 1.6x** | 1.8x |
| CPU per transaction, disk; memory, us | 1,390 | **830**; 560 | 600 |
| Highest committed rate on four machines against PostgreSQL, without the limit on p99 | | 1.9 to 2.7x, one run; equal within the limit | |
| Median commit at 2,000 tx/s, ms | 8.6 | 6.2 | 8 |
| One machine's rate, 8 cores against 1 | 1.4x | 3.5x; **one run of three passed no step** | 3x |
| Idle CPU of 48 nodes, cores ([not remeasured](decisions/idle-cost.md)) | 3.7 to 4.6 | 2.24 to **2.54** | 2.5 |
| Service gap on 48 machines, with 2,000; 20,000 lookups/s, s | 0.8 to 2.4 | 0.64 to 0.90; **1.02 to 1.73** | 1 |
| Rebuild on 48 machines, against plain TCP | 1.26x | **1.5x; unfinished at 2.4x with starved machines** | 1.2x; 1.3x |
| Counter p99 in a rebuild: across the link; inside a site | 1.3 to 2.8x; up to 6x | **2.5x; 1.9x** | 1.5x |
| Restore on 48 machines, TB a day | 3 to 6 | **7.5** | 30 |
| [Goodput](decisions/shared-cpu-overload.md) at 2x; 5x, on a shared core | | 104%; **80% (51 to 108)** | 90% |
| Link bytes after a trimmed log, 1% changed ([not remeasured](decisions/snapshot-differences.md)) | 100% | 0.7 to 2.7% | 10% |
| [Device reads](measurements/density-gates.md) per present; absent key | 3.8; 1.9 | 1.0; 0.006 | 1.2; 0.1 |
| Device bytes per photo byte: one machine; 48 | 12.7 | 4.43; **6.2** | 5 |
| Statewide count against PostgreSQL, 1; 4 million rows | 70x | 1.6x; 2.6x | 3x |
| Lines in `src/` | 67,400 | **92,600** | Fewer |

Two figures are **worse than before**, each across different machines:

- The rebuild took 1.2x at 8b7a3c1. The [link window and the repair threads' pauses](decisions/repair-latency.md) came afterwards, and are suspected. They did not bring p99 to its gate on separate machines.
- Zipf keys reach 880 tx/s, against 1,800 in 0.2.0. In three alternating runs at 1,200 tx/s, 5786da36 was no better than the release, so the cause is older. It was not found.

## Checks

| Check | Code | Result |
|---|---|---|
| 20,000 new seeds, from 11,000,000 | 578c06ea | None fails. They reach 142 of the 156 probes. |
| [Independent history check](measurements/promise-check-0.3.0.md) and the chaos drill | 578c06ea | 96 runs and 187,691 commits: no loss, no wrong answer. 32 more runs with 70,261 commits pass on the final code, b1ecf4fe. |
| Histories on 48 machines | 5786da36 | 120 histories with 3.5 million commits pass. |
| [Reproduction scripts](measurements/release-checks-0.3.0.md), 17 of them adapted | b1ecf4fe | 164 of 169 pass. Three show U9 and U14. Two failed on shared CPUs and passed with more: a partial cut (F29), and hard disks (5 of 850 requests). |
| `twinstore-lab demo`, and `drill site-failover` | b1ecf4fe | The demo and six of seven scenarios pass, and all histories are valid. **`power-loss` failed its 99%** with 96.9%; it was overloaded before its fault, beside other labs. The same seed passed on a quieter machine. |
| Planted bugs; sanitizers | 5786da36 to 5636e292 | All 185 are detected. TSan found one race, which is fixed. Some suites and the fuzzers were not run. |
| [Second reading](measurements/changed-tests-since-5786da36.md) of the changes and tests since 5786da36 | | Four ways to fork the cluster map with one rolled-back controller were found, of which the first fix had introduced one. All are fixed with tests. |
| [The manual, tried from the package](measurements/manual-trial.md) | | About 70 passages were rewritten. The package lacked the lab and the clients, and has them now. |
| `make test` beside other work, at a load average of 190 | 0c7ef567 | Two tests failed. One fixture did not keep its ports, which is fixed. `MemoryLimitTest` gets `unavailable` when its nodes are starved of CPU, also at 5786da36; that is not fixed. |

Real Amazon S3, the systemd steps and `apt install` were not run. `make test` runs etcd 3.4 only, and takes 11 to 13 minutes with its build, against a goal of 10.

## Gates that do not hold

| Subject | State |
|---|---|
| Exactly once and losses | All hold, except that `src/` grew as a whole. |
| Partial failures and overload | [The sweep](measurements/partial-failure-gates.md) passes at the 16 levels that were run. Goodput, retry storms and F26, F27 and F29 are open. Detection and admission have more constants than before, not fewer. |
| Commit rate | Two designs were measured. The [sequencer prototype](decisions/sequencer.md) has about twice the rate without failover, and would not reach 2.5x either. [The profile](decisions/commit-stalls.md) is flat, and the shared device stalls when its host lacks CPU. The partner commit stands beside the former path. |
| Four nodes a site with 20,000 connections | Not shown: our machines allow too few open files. With 9,500, no request fails, and the whole run's p99 was 135 ms before the last overload changes and 260 ms after, in one run each. |
| Dense storage | [The gates](measurements/density-gates.md) hold on one machine. Figures for 8 TB a node are extrapolated from 7.4 GB. U6 and a part of S7 are open. |
| Recovery | The rebuild's time and p99, a slow machine (F28) and the restore's rate (B66) miss their gates on 48 machines. Rebuilds send chunks, not files. |
| The manual | 60,000 words. It has a newcomer's path, but is not short. |

## Next

1. Rebuild: measure the link window and `share_cpu()` each by itself on separate machines. Let the window test whether a decrease removes a delay (F28).
2. Restore: write outcomes on the nodes, sorted by volume (B66).
3. Find the loss on Zipf keys since 0.2.0.
4. Latency under stolen CPUs. A commit passes about ten event loops and waits for each, so 5 stolen cores raised its median from 6 to over 20 ms.
5. The start policy of etcd members took four patches for this release, and random schedules missed one of its forks. It needs an exhaustive model check.

## Leads

- At low rates, the rewrite of a log segment keeps most commit log entries, [contrary to its design](decisions/segment-index.md). That is about 23% of the log's bytes.
- Repair priorities order each source's copies only, and their test has a thin margin. So have `syncing_disk_stops_all_writes`, the link cases of `SurgeTest`, `ReturningSiteDelaysFewCounters*` and `DelayTest.SlowDisksInBothSites*`.
- Recovery trusts two reopened disks in two groups of one machine. Only a cluster with such a machine, during a move between its disks, has both in one configuration.
- The simulator's disks have no sizes in random seeds, and it charges no CPU time to repair threads. Its restore model cannot detect restores of moments A, B, A.
- Controllers' logs contain the prefixes of tokens and exports. Status can be healthy before a returned site has the open snapshots.
- A quorum that is lost again within a second repeats `CONTROLLER_QUORUM_RESTORED` with the first start time.
- With about 256 keyspaces, a fourth run of an interrupted restore may exceed the map's list of restores.
- Clients' TCP probes were not measured in a real overload, nor behind a load balancer that ignores half-closed connections. The pacing of handshakes has no test.
- When all disks slowed to 700 ms one group after another, commit logs stayed on one copy for at least 20 s (one run).
- A token that may write a whole keyspace can abort another office's helper there, if that has the default outcome key.
- For 27 hours after an upgrade, any unavailable volume can fail a helper.
