# Status

Model-written. The version is 0.3.0-dev; nothing has been released since 160e5a6. [known-issues.md](../docs/known-issues.md) lists the open bugs, and [lessons/](README.md) what they taught.
No known bug gives a wrong answer, or loses a write that one of its two disk groups still has. One machine can hold both groups (M1; found by reading). **The speed goals are missed,** except that a rebuild fills the link.

## Done since 160e5a6

| Area | Result |
|---|---|
| Losses and wrong answers | [One rule for exactly once](decisions/exactly-once.md), [settings in the map](decisions/cluster-settings.md), backups that [distrust their store](decisions/backup-store-trust.md), and W1 to W10 |
| Partial and second failures | [A sick site](decisions/sick-site.md), [a dead commit log](decisions/dead-commit-log.md), three witnesses, [changes of the controllers](decisions/changing-controllers.md), and [postponed copies](decisions/postponed-copies.md) on full disks |
| Overload | [Stages](decisions/counter-stages.md) that refuse counters only in a proven overload, a throttle in all clients, and a rank for readers' lookups |
| Commit path | [One sync](decisions/one-sync.md), the [partner commit](decisions/partner-commit.md), [less work](decisions/commit-path-work.md), a [recorded profile](decisions/commit-stalls.md), reads from the nearest copy, and several nodes per machine |
| Storage | [A database per volume generation](decisions/volume-files.md), [one read per lookup](decisions/lookups.md), [staged values](decisions/staged-values.md) and a [segment index](decisions/segment-index.md) |
| Recovery | [Pipelined snapshots that send only differences](decisions/snapshot-differences.md), [repair priorities and moves off slow nodes](decisions/repair-moves.md), backups and restores on the nodes, bulk loads, [volumes that split](../docs/growth.md), and a balance of bytes. Rebuilds send chunks, not files, and restores log their records instead of ingesting files. |
| Applications | Transaction functions with range conditions, shared snapshots and aggregates, a Java client, one retry policy with conformance scenarios, and a tutorial |
| Operators | Rolling upgrades, authors of changes, `twinstore audit`, `twinstore load`, request ids, and etcd 3.5 |

## Figures

The linked files have the methods. Most are single runs on a shared machine. The benchmark machine lost up to 11 cores to its hypervisor in half of its runs.

| Measure | 160e5a6 or before the change | Now | Gate | Source |
|---|---|---|---|---|
| Highest rate against PostgreSQL, one disk | 0.65x | **0.9x** | 1.8x | [One undisturbed run of three](measurements/commit-path-against-postgresql.md) |
| The same with both in memory, without real syncs | | **1.6x**; 28,000 tx/s | | The same |
| CPU per transaction, disk; memory, us | 1,305 to 1,691 | **886**; 504 | 600 | The same |
| One machine's rate, 8 cores against 1 | 1.4x | 3.5x; worst run **2.9x** | 3x | [Three runs, in memory](../docs/performance.md#cores-of-one-machine) |
| Median commit at 2,000 tx/s, ms | 8.6 | 4.9 | 8 | [Two runs](decisions/partner-commit.md). No gain on 48 virtual machines. |
| Idle CPU of 48 nodes, cores | 3.7 to 4.6 | 2.24 to **2.54** | 2.5 | [Idle cost](decisions/idle-cost.md), before 4459974 |
| Site's failover, 48 machines, s | 0.79 | 0.63 | 1 in each of five | [One loss each](measurements/where-the-time-goes.md), before 4459974 |
| Rebuild of 99 GB, 48 machines, s | 136 | 95 | 95 (limit 79) | The same |
| Counter p99 in a rebuild: across the link; inside a site | 3.3x; 4.0x | 1.49x (1.19x simulated); 1.35x, but **16x** in another run | 1.5x | [Repair latency](decisions/repair-latency.md) |
| Transactions that fail at a site's loss under 20,000 lookups/s | 383 | 0 | 0 | [Simulator only](decisions/counter-stages.md) |
| Goodput at 2x and 5x: simulator; real processes | | 93% or more; **52 to 72%** | 90% | The same |
| Link bytes after a trimmed log, 1% changed | 100% | 0.7 to 2.7% | 10% | [Differences](decisions/snapshot-differences.md) |
| Rebuild with one slow machine, against the link | 1.5x | **1.5x** (1.25x equal nodes) | 1.3x | [One lab run](decisions/repair-moves.md) |
| Restore, device bytes per byte and copy: text; images; random | 4.2; 1.05; 4.6 | 1.14; 1.05; **2.66** | 1.5 | [Performance](../docs/performance.md#backup-and-restore) |
| Restore rate from 4 to 8 nodes, MB/s | 25 to 35 | **41 to 59** | Grows with the nodes | The same |
| Bytes; owners per node after doubling the nodes | Some have none | Within 11%; 17% | 25% | [One run](decisions/placement.md) |
| Statewide count against PostgreSQL, 1; 4 million rows | 70x | 1 to 2x; **about 4x** | 3x | [Performance](../docs/performance.md) |
| Device reads per present; absent key | 3.5; 1.2 | 1.00; 0.008 | 1.2; 0.1 | [Lookups](decisions/lookups.md) |
| Device bytes per photo byte | 14.2 | 4.43, but 6.2 on 48 machines | 5 | [Staged values](decisions/staged-values.md) |
| Lines in `src/` | 67,400 | **92,300** | Fewer | |

## Checks

| Check | Code | Result |
|---|---|---|
| [Independent history check](measurements/promise-check-2ff34ebd.md) | 2ff34eb, ce868c4 | 417,000 commits and 5,900 splits. No loss. One wrong answer, C88 below. |
| The same history check, with a new seed | 8c0384a, 45fd17f | 14 scenarios each, no violation. `src/` has not changed since. |
| Independent reading of backup and restore | | **Three wrong answers in the new restore,** and five other bugs. All are fixed with tests. |
| Independent reading of transactions and clients | | **One wrong answer (C88):** a repeated transaction function returned an unvalidated value. Fixed. |
| Independent readings of splits, and of linked value files | | No loss in a live copy. **One loss in the quarantine,** and four faults of availability. All are fixed with tests. |
| Second reading of seed 7014065 | | The checker was wrong, and so was the product: restores to a moment could **drop an add (B65)**. Fixed. |
| [Review of the changed tests](measurements/changed-tests-since-4459974.md) | e45e240 | Five had become weaker and are repaired. Two remain weaker, with reasons. A second reader covered the rest through 45fd17f, with the last product fixes, and rejected moving S7's script out of `make test`. It is back, and **failed one of seven runs** for an unknown reason. |
| 4,000 new seeds, from 9,100,000 | ce868c4 | Ten showed the resumed restore's bug, and one an error of the checker. All pass now. |
| 12,000 new seeds, from 9,200,000 | 9357d4e | **Three fail (U17), and are not fixed.** Copies had not converged 20 s after the last blackout. With a longer timeout, which was not kept, they agree 1 to 6 s later. |

The sanitizers, real Amazon S3 and the systemd steps were not run. `make test` runs etcd 3.4 only. Most new planted bugs were checked by hand-built mutants, not by a full run of `sim/plant_bugs.py`.

## Missed gates

| Gate | State |
|---|---|
| 20,000 seeds pass | U17. The simulated store should probably share consecutive snapshots, as the real one does; that cause was traced in seed 9400056 only. |
| 1.8 times PostgreSQL, 600 us | The benchmark's 24 disk directories share one device, which [stalls](decisions/commit-stalls.md) under 25 to 30 KB per transaction. In memory the loops are the limit, with a flat profile. A comparison with a device per copy is not made. |
| Flat goodput on real processes (U9) | Handshakes are suspected; it was not profiled. |
| Four nodes a site, 20,000 connections | No request fails, but p99 is 0.5 s during the return, on 10 shared cores. |
| Rebuild p99, restore rate and service gap at 48 nodes | The present code has not run on separate machines. |
| 30 or 100 TB restored in a day | Marginal and missed, by extrapolation from 8 nodes. Outcomes, the sorting of changes and an import's parsing still run in one process. |
| Reports yield to counters | Four continuous aggregates raise counter p99 from about 40 to 100 ms. |
| A full disk only refuses | N7, U6 and a narrower S7 are open. Photos at full rate were not rerun for false evictions. |
| A smaller retry policy | It has fewer rules, and more code. C++ exposes no request id. |
| A new mechanism deletes the old one; `src/` shrinks; simpler failure detection | The partner commit stands beside the former path, which busy nodes take. `src/` grew by 24,900 lines, and admission and detection have more constants. |
| Each change's own gain | Measured only together: a snapshot's read-ahead and overlap, the restore's three changes that remove writes, and the partner commit with two other changes. |
| Deterministic tests in 10 minutes | Lab tests still use real time. |

## Next

1. One run on 48 machines: the site's loss with readers' and writers' lookups, rebuild p99, restore rate, five service gaps, and PostgreSQL with a device per copy.
2. Profile goodput on real processes. Make aggregates and compactions use `share_cpu()`.
3. The manual, tried by a newcomer; the sanitizers; all planted bugs; the reproductions that need adapting.
4. Before the release: `scripts/update-profile`, and archives of disk format 5 and its repository in `tests/upgrade/`.

## Leads

- With 6 to 8 cores stolen, PostgreSQL passed 6,400 tx/s, while Twinstore once failed at 1,300. A commit passes about ten loops, and waits for each.
- Repair priorities order each source's copies only. `KeyspacesAreMirroredInTheOrderOfTheirRepairPriorities` failed on 2ff34eb, and passes since by another schedule. Sources could compare ranks in their heartbeats.
- The reclaimer's rule for an empty predecessor has no deterministic test.
- Thin margins: `syncing_disk_stops_all_writes`, the test of repair priorities, the link cases of `SurgeTest`, `ReturningSiteDelaysFewCounters*` and `DelayTest.SlowDisksInBothSites*`.
- The simulator's disks have no sizes in random seeds, so these barely reach postponed copies or automatic splits. Its restore model cannot detect restores of moments A, B, A.
- Controllers' logs contain the prefixes of tokens and exports. Status can be healthy before a returned site has the open snapshots.
- A verification pass that resumes can skip the second link of a shared value file. A catch-up counts inherited values twice in a volume's size. A split's child does not inherit a pending scrub verdict.
- With about 256 keyspaces, a fourth run of an interrupted restore may exceed the map's list of restores.
- Clients' TCP probes were not measured in a real overload, nor behind a load balancer that ignores half-closed connections.
- A storage batch that both drops a generation and carries large cells would be mishandled. No caller builds one.
- When all disks slowed to 700 ms one group after another, commit logs stayed on one copy for at least 20 s (one run).
- A token that may write a whole keyspace can abort another office's helper there, if that has the default outcome key.
- For 27 hours after an upgrade, any unavailable volume can fail a helper.
- The rvalue overload of `Transport::send` no longer saves a copy, and can go. A change of a proto rebuilds nearly everything, at about 50 core-minutes.
