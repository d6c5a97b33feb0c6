# Status

Model-written. This is unreleased work after 0.3.0. [known-issues.md](../docs/known-issues.md) lists the open bugs, [bugs/](bugs) each cause, and [lessons/](README.md) what earlier ones taught.

## Bugs

| State | Ids |
|---|---|
| Fixed, from the list against 0.3.0 | LD1 to LD7, WA1 to WA11, SE1 to SE4, CH1 to CH4, QU1 to QU4, IS1 to IS3, OT5, K7, K9, K23, S36, and parts of K25, S29 and OT1. CH1 to CH3 have remainders. |
| Fixed since | LD8, WA12 to WA14, CH5, CH6 (shown in the simulator only), CH7, OT6, OT7, IS5, B66, and most of E3, F26 to F28 and IS6. F27 and F28 are shown fixed only in the simulator, OT12 and WA14 only by unit tests. |
| Introduced by those fixes, and fixed | LD9 to LD12, WA15 to WA17, OT9, OT10, OT13, a race of the verifier with a repair, and a minimum window of IS3. LD9, LD10 and LD12 have remainders. |
| **Introduced, and open** | OT14: the new window queues up to 200 ms where the old one kept 25 ms. `docs/admission.md` says so, which is a weaker promise, not a fix. One run with 8 nodes a site at 30 Mb/s doubled the median commit. The command of 0.3.0 cannot repeat a restore. |
| **Open losses** | K1, K2, K3 and B46, [argued undecidable](decisions/undecidable-losses.md) but not rerun; K4, whose fix failed three tests and was not kept; LD9 with a wrong clock; E3 among concurrent adds |
| Open wrong answers | K6; [WA19](bugs/bug-WA19-resend-after-keyspace-restores.md), not attempted |
| Open otherwise | SE5, IS4, IS6 to IS9, OT1 to OT4, OT8, OT11, B67, F26, F29, K26, U11, U14, and the rest of known-issues.md, most of which was not reached |

`tests/known_issues/scripts.txt` names the open bugs that have a script; K4, F29 and IS7 have unit tests. IS9, OT11, OT14, B67, K3, the remainders of F26 to F28 and LD12, and many older bugs have no test. The script of IS6 did not show its bug on three CPUs.

The fixes' costs are in the [changelog](../CHANGELOG.md#costs). The highest rate [is unchanged](measurements/performance-after-0.3.md); the other costs are from single runs.

## Checks

| Check | Code | Result |
|---|---|---|
| The 52 reproductions of the LD, WA, SE, CH and QU bugs | 1a3c6181 | 50 pass. `long_heartbeat_disables_votes` needs a pin now, because its move is refused with one witness, and then passes. `rerun_deletes_writes_of_finished_keyspaces` gave no verdict, because its restore ended before the interrupt; it had passed three times. |
| The reproductions of IS1 to IS3 | Each fix | They pass. That of OT3 needs XFS, and was not run. |
| 3,000 new seeds, from 12,000,000 | 1a3c6181 | None fails. They miss 18 of the 159 probes. 20,000 were not run. |
| `twinstore-lab demo`, and `drill site-failover` | 71836a06 | The demo and all seven scenarios pass, once. So did the seven of `controller-loss`, on an earlier commit. |
| Independent history check, with an upgrade from 0.3.0, a rollback and a second upgrade | c26a9008, the last change of `src/` | 13 runs and 93,574 commits, each with 25 to 45 s of faults: no violation. |
| Three testers of the product, and eight of the changes | Various | Their finds are in the table above. The last two ran 15 histories on hot keys, 3 of them through an upgrade and rollback, and about 130 restores: no loss. No tester has tried the fixes of LD10, LD12, WA13, WA14, WA16, WA17, OT10 and OT12, or the removal for OT13. |
| [48 machines](measurements/where-the-time-goes.md#after-030), with power losses, packet loss, splits and second failures | e47858ed to f3540e78 | Every history is valid. The disks were never full. |
| Second readings of the changed tests, [before](measurements/changed-tests-since-2a4a9488.md) and [after](measurements/changed-tests-since-e47858ed.md) e47858ed | | Five earlier rows are strict again. Nine further tests became weaker, and still are. The test of OT13 has had no second reader. |

Not run since 0.3.0: all planted bugs, AddressSanitizer, fuzzers, etcd 3.5, real Amazon S3 and the systemd steps. The drills `overload`, `surge`, `retry-storm` and `sick-site` were not compared with 2a4a9488. [The checks of 0.3.0](measurements/release-checks-0.3.0.md) have the earlier results.

## Figures

**The speed goals are missed.** Nothing has run with more than 140 GB. Bold marks a missed gate. Each figure from 48 machines is one run, and 0.3.0's are from other machines.
The [alternating runs](measurements/performance-after-0.3.md) and [the machines' runs](measurements/where-the-time-goes.md#after-030) have the methods, the worse runs, and what stands in the way.

| Measure | Before | Now | Gate; target |
|---|---|---|---|
| Rebuild with 12 nodes: p99 against healthy | 1.83 to 2.15x | **1.52 to 1.63x** | 1.4x; 1.25x |
| Its time, s | 30.4 to 30.7 | 29.3 to 30.0 | No worse; 27 |
| Rebuild on 48 machines against plain TCP | 1.5x; 1.28x on the same machines | **1.34x**; 1.09 to 1.82x with earlier builds | 1.25x; 1.1x |
| Its p99 | 2.5x; 1.3x on the same machines | **1.2x of before and 1.9x of after**; up to 2.9x with earlier builds | 1.75x; 1.25x |
| The same with six starved machines | Unfinished at 2.4x | **1.72x**; caught up at 1.44x | 1.6x; 1.25x |
| Failed transactions, lone site rebuilding a group | 0.2% | **0.05%** | None |
| Zipf 0.9, tx/s; median commit on uniform keys | 795 to 878; 6.4 ms | 3,725 to 3,960; 6.3 ms | 1,900; 3,000 |
| Zipf 0.9 with conditions, committed of 1,000 tx/s | 515 | 525 | |
| Restore on 48 machines, TB a day | 7.5, with 5 million outcomes | 34, with 2.2 million; not read back | 20; 100 |
| Highest rate, tx/s | 28,000 to 30,600 | 27,500 to 30,400 | No worse |

These were not measured again:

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
| [Goodput](decisions/shared-cpu-overload.md) at 2x; 5x, on a shared core | | 104%; **80% (51 to 108)** | 90% |
| Link bytes after a trimmed log, 1% changed ([not remeasured](decisions/snapshot-differences.md)) | 100% | 0.7 to 2.7% | 10% |
| [Device reads](measurements/density-gates.md) per present; absent key | 3.8; 1.9 | 1.0; 0.006 | 1.2; 0.1 |
| Device bytes per photo byte: one machine; 48 | 12.7 | 4.43; **6.2** | 5 |
| Statewide count against PostgreSQL, 1; 4 million rows | 70x | 1.6x; 2.6x | 3x |
| Lines in `src/` | 67,400 | **92,600; now 100,700** | Fewer |

## Gates that do not hold

| Subject | State |
|---|---|
| Losses | K1, K2 and K4 are open. The simulator still lacks the faults that hid LD1 to LD7, except the frame limit, so those have directed tests only. |
| The quorum | The commands are checked exhaustively. Concurrent recoveries, revoked controllers and the start policy have enumerated schedules only. K26, U11 and U14 are open. |
| Partial failures and overload | [The sweep](measurements/partial-failure-gates.md) passes at the 16 levels that were run. Goodput, retry storms, F26 and F29 are open. Detection and admission have more constants than before, not fewer. |
| Commit rate | Two designs were measured. The [sequencer prototype](decisions/sequencer.md) has about twice the rate without failover, and would not reach 2.5x either. [The profile](decisions/commit-stalls.md) is flat, and the shared device stalls when its host lacks CPU. The partner commit stands beside the former path. |
| Four nodes a site with 20,000 connections | Not shown: our machines allow too few open files. With 9,500, no request fails, and the whole run's p99 was 135 ms before the last overload changes and 260 ms after, in one run each. |
| Dense storage | [The gates](measurements/density-gates.md) hold on one machine. Figures for 8 TB a node are extrapolated from 7.4 GB. U6 and a part of S7 are open. |
| Recovery | The rebuild's time and p99 miss their gates on 48 machines. Rebuilds of small records and of disk groups were timed only once each, on a busy machine, and some were slower than before. |
| The manual | 62,000 words. It has a newcomer's path, but is not short. |

## Next

1. OT14, and large reads that suspend a site at 15 Mb/s. Then WA19.
2. IS4, whose [attempt](bugs/bug-IS4-hot-key-refuses-other-commits.md) passed only in the simulator. It would let the pacing of failed conditions return (IS9). Then IS6 to IS8.
3. Trace F26's failed transactions, and reproduce B67 locally.
4. The simulator's missing faults, 20,000 seeds, and the weakened tests.
5. Latency under stolen CPUs. A commit passes about ten event loops and waits for each, so 5 stolen cores raised its median from 6 to over 20 ms.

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
- Unrelated changes move these simulated tests past their limits: `LookupPriorityTest.FloodOfLookups*`, `RebuildLoadTest.BatchWork*`, `SurgeTest`'s `OneCpuOf4NodesAt2x` and `SnapshotInstallTest.ReplayOutruns*`. `FloodOfLookups*` fails on 4 of 12 other seeds, and `EquallySlowSitesAreNotSuspended` on 1.
- `MemoryLimitTest` and the drills `rolling-restart`, `hardware-changes` and `retry-storm` fail when two of them share two CPUs.
- The audit `library` reported `single_site_unexplained=198` once, and passed.
