# Status

Model-written. This is unreleased work after 0.3.0. [known-issues.md](../docs/known-issues.md) lists the open bugs, [bugs/](bugs) each cause, and [lessons/](README.md) what earlier ones taught.

## Bugs

| State | Ids |
|---|---|
| Fixed, from the list against 0.3.0 | LD1 to LD7, WA1 to WA11, SE1 to SE4, CH1 to CH4, QU1 to QU4, IS1 to IS3, OT5, K7, K9, K23, S36, and parts of K25, S29 and OT1. CH1 to CH3 have remainders. |
| Fixed, found since | LD8, WA12, CH5, CH6 (shown in the simulator only), CH7, OT6, OT7, and WA13 for the first minute |
| Introduced by those fixes, and fixed | LD9 to LD12, WA15 to WA17, OT10, and a minimum window of IS3. LD9, LD10, LD12 and WA17 have remainders. |
| **Introduced by those fixes, and open** | [OT9](bugs/bug-OT9-latency-rise-fails-large-reads.md): large reads fail after the link's latency rises. After a cancelled `disk add`, a node may not roll back to 0.3.0 (WA17). The command of 0.3.0 cannot repeat a restore, and its message wrongly advises a rerun. |
| **Open losses** | K1, K2, K4; LD9 with a wrong clock; LD10's gaps, by reading; E3, B46 and K3, not attempted |
| Open wrong answers | A temporary `data_loss` for a value in a syncing copy's log (LD10, introduced by the fix of LD1), K6, WA13 after a minute, WA14 |
| Open otherwise | SE5, IS4 to IS8, OT1 to OT4, OT8, K26, U11, U14, and the rest of known-issues.md, most of which was not reached |

`tests/known_issues/scripts.txt` names the open bugs that have a script; K4 has a unit test. IS7, WA14, F26 to F29, the remainders of LD9, LD12 and WA17, LD10's emptied disk, and many older bugs have no test.

The fixes' costs are in the [changelog](../CHANGELOG.md#costs). None was measured with alternating runs on a quiet machine, and the profile for PGO predates them.

## Checks

| Check | Code | Result |
|---|---|---|
| The 52 reproductions of the LD, WA, SE, CH and QU bugs | 1a3c6181 | 50 pass. `long_heartbeat_disables_votes` needs a pin now, because its move is refused with one witness, and then passes. `rerun_deletes_writes_of_finished_keyspaces` gave no verdict, because its restore ended before the interrupt; it had passed three times. |
| The reproductions of IS1 to IS3 | Each fix | They pass. That of OT3 needs XFS, and was not run. |
| 3,000 new seeds, from 12,000,000 | 1a3c6181 | None fails. They miss 18 of the 159 probes. 20,000 were not run. |
| `twinstore-lab demo`, and `drill site-failover` | 71836a06 | The demo and all seven scenarios pass, once. So did the seven of `controller-loss`, on an earlier commit. |
| Independent history check, with an upgrade from 0.3.0, a rollback and a second upgrade | c26a9008, the last change of `src/` | 13 runs and 93,574 commits, each with 25 to 45 s of faults: no violation. |
| Three testers of the product, and six of the fixes | Various | Their finds are in the table above. No tester has tried the fixes of LD12, WA16, WA17 and OT10. |
| [Second reading](measurements/changed-tests-since-2a4a9488.md) of the changed tests | | Several became weaker, and still are. |

Not run since 0.3.0: separate machines, the planted bugs, sanitizers, fuzzers, etcd 3.5, real Amazon S3 and the systemd steps. [The checks of 0.3.0](measurements/release-checks-0.3.0.md) have the earlier results.

## Figures

They are those of 0.3.0; nothing was timed since. **The speed goals are missed.** Nothing has run with more than 111 GB.
On one site that has also lost a node, 2,000 tx/s and 20,000 lookups a second are served, with 3 of 80,000 transactions failed. While that site rebuilds a disk group too, 0.2% and 7% fail.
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
| Lines in `src/` | 67,400 | **92,600; now 98,400** | Fewer |

Two figures are **worse than before**, each across different machines:

- The rebuild took 1.2x at 8b7a3c1. The [link window and the repair threads' pauses](decisions/repair-latency.md) came afterwards, and are suspected. They did not bring p99 to its gate on separate machines.
- Zipf keys reach 880 tx/s, against 1,800 in 0.2.0. In three alternating runs at 1,200 tx/s, 5786da36 was no better than the release, so the cause is older. It was not found.

## Gates that do not hold

| Subject | State |
|---|---|
| Losses | K1, K2 and K4 are open. The simulator still lacks the faults that hid LD1 to LD7, except the frame limit, so those have directed tests only. |
| The quorum | The commands are checked exhaustively. Concurrent recoveries, revoked controllers and the start policy have enumerated schedules only. K26, U11 and U14 are open. |
| Partial failures and overload | [The sweep](measurements/partial-failure-gates.md) passes at the 16 levels that were run. Goodput, retry storms and F26, F27 and F29 are open. Detection and admission have more constants than before, not fewer. |
| Commit rate | Two designs were measured. The [sequencer prototype](decisions/sequencer.md) has about twice the rate without failover, and would not reach 2.5x either. [The profile](decisions/commit-stalls.md) is flat, and the shared device stalls when its host lacks CPU. The partner commit stands beside the former path. |
| Four nodes a site with 20,000 connections | Not shown: our machines allow too few open files. With 9,500, no request fails, and the whole run's p99 was 135 ms before the last overload changes and 260 ms after, in one run each. |
| Dense storage | [The gates](measurements/density-gates.md) hold on one machine. Figures for 8 TB a node are extrapolated from 7.4 GB. U6 and a part of S7 are open. |
| Recovery | The rebuild's time and p99, a slow machine (F28) and the restore's rate (B66) miss their gates on 48 machines. Rebuilds send chunks, not files. |
| The manual | 62,000 words. It has a newcomer's path, but is not short. |

## Next

1. OT9 and F28: let one window test whether a decrease removes a delay. Then measure the link window and `share_cpu()` each by itself in a rebuild on separate machines.
2. Time this code against 0.3.0, and renew the profile.
3. Restore: write outcomes on the nodes, sorted by volume (B66).
4. Find the loss on Zipf keys since 0.2.0.
5. Latency under stolen CPUs. A commit passes about ten event loops and waits for each, so 5 stolen cores raised its median from 6 to over 20 ms.
6. IS4 to IS8, the simulator's missing faults, and the weakened tests.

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
- Unconfirmed, from testers: a reused volume id may close a disk as diverged. A cut of only the controllers' port may give two active controllers. A lost offer may carry a lease with it. A rerun of `--with-configuration` may revive tokens.
- `backup undo` hung once while another keyspace's volume was unavailable, with the command of 0.3.0.
- Sixteen clients' Gets of 4 MB over two volumes used a fifth of the link, and 6 of 456 succeeded (one run). Paced reads during a rebuild were not tried.
- One mixed cluster still showed `VOLUMES_DEGRADED` 14 s after its last fault.
- An interrupted restore of one backup, followed by a restore of another with `--at` at the same moment, is a new job. It reverts later writes in finished keyspaces, as the manual allows (one run).
- Not tried: an emptied disk whose data returns, and damaged values in a mixed cluster after the last fix.
- The lab's power loss does not drop unsynced directory operations.
- Unrelated changes move these simulated tests past their limits: `LookupPriorityTest.FloodOfLookups*`, `RebuildLoadTest.BatchWork*`, `SurgeTest`'s `OneCpuOf4NodesAt2x` and `SnapshotInstallTest.ReplayOutruns*`.
