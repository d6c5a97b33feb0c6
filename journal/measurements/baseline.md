# The baseline

The tag `baseline` is commit 3ce6d93, the first on which the full topology passed the site-failover drill with default timing and two copies per site.
The fourteen 8-node scenarios passed on its ancestor cbaf0df. Their gaps were 0.61 to 0.78 s, and their rebuilds took 8 to 22 s.

| Scenario `kill` | Commit | Counter p99 healthy / failover / rebuild, ms | Gap, s | Full redundancy, s |
|---|---|---|---|---|
| 8 nodes, 1 copy | cbaf0df | 31 / 636 / 83 | 0.67 | 11 |
| 8 nodes, 2 copies | cbaf0df | 40 / 576 / 135 | 0.62 | 11 |
| 48 nodes, 1 copy, shared machine | af2403e | 217 / 1,156 / 1,036 | 1.37 | 19 |
| 48 nodes, 2 copies, dedicated machine | 3ce6d93 | 150 / 643 / 565 | 0.83 | 13 |
| The same, after the hold of a returning site was reverted | b9ff629 | 139 / 731 / 1,621 | 1.66 | 13 |

The two 8-node runs shared one busy machine. [performance-0.1.md](performance-0.1.md) has the throughput of cbaf0df.

## Full-topology runs that failed

Seven runs failed on a shared machine with 3 to 11% steal where it was sampled; one more was interrupted. All had correct answers, as far as their output was read.

| Run, on af2403e unless stated | Succeeded | Gap, s |
|---|---|---|
| 2 copies, no cores reserved for the generator | 91% | 21 |
| The same with heartbeats every 200 ms | 58% | 29 |
| Default timing, 8 generator threads | 52% | 42 |
| 576 volumes instead of 4,096, 2 copies and 1 copy | 71%, 73% | 18, 15 |
| 2 copies, 4 cores reserved | 97% | 34 |
| The same on a044017 | 54% | 54 |

The first guesses, heartbeats and the number of volumes, were wrong. In the interrupted run the sampled nodes held 0 to 6 requests each during the rebuild,
and the machine had 129,000 sockets in TIME_WAIT. The likely cause is a loop in the clients: a timeout closes its connection, the next request needs a handshake,
and handshakes take the CPU that the generator lacks. That is not proven, and real clients on a starved machine could do the same.

# First runs

Failover worked from the start, but rebuilds were too slow when the CPU was short. The checker found no anomaly; runs that timed out did not read their keys back.

Each row is one run, at 2,000 counter transactions and 2,000 lookups a second, with a 2 ms round trip and modelled disks. The code was
commit 6525e1d plus the first version of "Keep resync from starving". Without that change no rebuild finished at this rate, in 40 to 90 s,
at 200 or 1,000 Mb/s. Every machine was short of CPU, so the latencies say little about the design.

## Six nodes

`drill site-failover --nodes-per-site 3 --disk-groups 3 --disk-mode modelled --log-retention-mib 128 --data-mb 30 --phase-duration 3`:
data scale 1/1,000,000, time compression 20,000, 200 Mb/s.

| Copies | Scenario | Longest gap, s | Full redundancy, s | Counter p99 healthy / failover / rebuild, ms | Result |
|---|---|---|---|---|---|
| 1 | kill | 0.78 | 54 | 135 / 588 / 419 | passed |
| 1 | disk-failure | 0.66 | 32 | 101 / 245 / 191 | passed |
| 1 | link-cut | 0.78 | 52 | 114 / 703 / 163 | passed |
| 1 | power-loss | 0.69 | over 60 | 379 / 675 / 731 | timed out |
| 1 | group-loss | 0.63 | over 60 | 333 / 576 / 582 | timed out |
| 1 | paused-owner | 0.61 | over 60 | | timed out |
| 2 | kill | 0.83 | 43 | 593 / 1,006 / 127 | passed |
| 2 | link-cut | 0.88 | 69 | 675 / 656 / 323 | passed |
| 2 | group-loss | 1.23 | over 120 | 808 / 717 / 1,687 | timed out |
| 2 | power-loss | 4.85 | over 120 | | timed out; 23% of transactions failed |
| 2 | paused-owner | 3.17 | over 120 | | timed out; 33% failed |
| 2 | disk-failure | 7.37 | 57 | | 66% failed, from the healthy phase on |
| 2 | empty-disks | 5.08 | over 120 | | timed out; 55% failed |

One copy ran alone on an 8-core VM, with `--wait-timeout 60`. Two copies ran three at a time on a shared 32-vCPU guest at load average 55 to 70,
with `--wait-timeout 120`; the last four rows also overlapped eight short drills. `empty-disks` at one copy was not run to its end.

At 400 tx/s with 5 MB, all seven scenarios and the chaos drill passed at both copy settings (`ctest -L drill`, gap bound 30 s).

## Full topology

48 nodes, 576 disks, 4,096 volumes, 3,800 connections, two copies per site, 300 MB (data scale 1/100,000), scenario `kill`, on the shared guest
at load average 30 to 110. The cluster starts in 3 to 9 s.

| Run | Result |
|---|---|
| Default timing, 200 Mb/s, without the resync change | Failed: false evictions before any fault, then 4,087 volumes waited for North. |
| The same, with a larger CPU share for the link emulator | Failed: no false eviction before the fault, but the nodes took 26 cores, the generator fell behind, and the gap was 75 s. |
| 1,000 Mb/s (compression 10,000), 8 generator threads, heartbeat 200 ms, suspicion 1,000 ms, lease 1,200 ms | Passed: gap 2.26 s, full redundancy in 50 s, counter p99 467 / 1,959 / 2,142 ms, 187,723 of 187,738 succeeded, 789,072 keys read from North alone. |

```sh
twinstore-lab drill site-failover --scenario kill --full-topology --workload-threads 8 --link-mbit 1000 \
  --extra-topology 'timing = {heartbeat_interval_ms = 200, suspicion_timeout_ms = 1000, lease_duration_ms = 1200}'
```

With default timing the idle cluster takes 7.3 cores in the nodes and 1.2 in the emulator. At 2,000 tx/s it puts about 100 Mb/s on each direction of
the link, against 41 with eight nodes.
