# Status

Model-written. The version is 0.3.0-dev; nothing has been released since 160e5a6. [known-issues.md](../docs/known-issues.md) lists the open bugs.
No known bug loses an acknowledged write. **The speed goals are missed,** except that a rebuild fills the link.

## Done since 160e5a6

| Area | Result |
|---|---|
| Losses and wrong answers | [One rule for exactly once](decisions/exactly-once.md), [settings in the map](decisions/cluster-settings.md), backups that [distrust their store](decisions/backup-store-trust.md), and W1 to W10. E9 and the remainders of U12 and N31 are limits. |
| Sick site | [Suspension, trial and return](decisions/sick-site.md). Throttled disks fail no commit, against 89 to 100% before. |
| Second failures | Volumes [exclude a dead commit log](decisions/dead-commit-log.md). Three witnesses, and [changes of the controllers](decisions/changing-controllers.md) on a running cluster. |
| Overload | A [latency window](decisions/counter-window.md) for counters. |
| Commit path | [One sync](decisions/one-sync.md), the [partner commit](decisions/partner-commit.md), [less work per transaction](decisions/commit-path-work.md), and a lower [idle cost](decisions/idle-cost.md). A fixed tick, few coordinators, a flat encoding and [io_uring](decisions/log-writes.md) were measured or estimated, and not adopted. |
| Storage | [A database per volume generation](decisions/volume-files.md), outcomes in files by age, reserved space, [one read per lookup](decisions/lookups.md), [staged values](decisions/staged-values.md), a [segment index](decisions/segment-index.md), and a sizing page. |
| Layout | `scan/`, `feed/`, `import/`, `upgrade/`, a list of public client headers, and `CellDatabase` split by job. |

## Figures

The linked files have the methods. Only the first three rows come from three alternating runs on an otherwise idle machine.

| Measure | Before | Now | Gate | Source |
|---|---|---|---|---|
| Highest rate for 20 s, against PostgreSQL | 0.65x | **0.9x** | 1.8x | [bb15d4e](measurements/commit-path-against-postgresql.md); the ranges overlap |
| CPU per transaction at that rate, us | 1,305 to 1,691 | **907 to 1,496** | 600 | The same |
| Realistic case, tx/s | 4,013 to 4,580 | 5,291 and 5,712 | | The same. PostgreSQL's figure is no basis for a ratio. |
| Median commit at 2,000 tx/s, ms | 8.6 | 4.9 | 8 | [Two runs](decisions/partner-commit.md), with two other changes and disks in memory. No gain on 48 virtual machines. |
| Idle CPU of 48 nodes, cores | 3.7 to 4.6 | 2.24 to **2.54** | 2.5 | [Idle cost](decisions/idle-cost.md) |
| Site's failover, 48 machines, s | 0.79 | 0.63 | 1 in each of five | [One loss each](measurements/where-the-time-goes.md) |
| Rebuild of 99 GB, 48 machines, s | 136 | 95 | 95 (limit 79) | The same |
| Counter p99 in a rebuild, against healthy | 3.3x | 1.49x | 1.5x (target **1.25x**) | [One run](decisions/link-window.md) at 200 Mb/s |
| Goodput at 2x and 5x the CPUs' capacity | | **83% and 71%**, once 77% and 38% | 90% | [Two runs](decisions/counter-window.md), on [shared cores](decisions/generator-collapse.md#why-drill-surge-varies) |
| Commits that fail without a log's four disks | 34.9% | 0% | | [Dead commit log](decisions/dead-commit-log.md) |
| Device reads per present; absent key | 3.5; 1.2 | 1.00; 0.008 | 1.2; 0.1 | [Lookups](decisions/lookups.md) |
| MB rewritten to expire outcomes, per volume-hour | 15 to 863 | 0.001 | 5 | [Sizing](../docs/sizing.md#measurements) |
| Share of a volume read to drop it | 100% | 0.03% or less; 0.8% of a small one | 1% | The same, and [volume files](decisions/volume-files.md) |
| Device bytes per photo byte | 14.2 | 4.43, but 6.2 on 48 machines | 5 | [Staged values](decisions/staged-values.md). One upload takes 3.3 ms instead of 2.4. |
| Bytes read per byte of catch-up | 17 | 1.2 to 2.8 | | [Segment index](decisions/segment-index.md) |
| Lines in `src/` | 67,400 | **80,600** | Fewer | |

## Checks

| Check | Code | Result |
|---|---|---|
| [Independent history check](measurements/promise-check-4027901.md) | 4027901 | 257,381 commits, no violation. One early expiry of a feed token, with one copy per site, is unexplained. |
| Independent reading of the protocol | | No loss. It found a scan that never ended, which is fixed. |
| Independent reading of the storage | | **Two losses after I/O errors in the new layout,** fixed in 582d20f with tests. 1a3e65c closes two more suspicions, without a failing test. |
| [Review of the changed tests](measurements/changed-tests-since-8590064.md) | | Nine had become weaker, and are repaired. |
| The same history check, with a new seed | dc4def2 | 8 scenarios and 31,325 commits, no violation. |
| 6,000 new simulator seeds, from 5,000,000 | 9c92848 | All pass. |
| 20,000 new seeds, from 6,000,000 | dc4def2 | **Two fail.** 6004929 was [a mistake of the simulated store](bugs/simulator-bugs.md#in-the-simulator). 6003415 is a late reply (U15), perhaps from a change of clock drift between two timers. |
| 20,000 new seeds, from 7,000,000 | 92a01f2 | **Two fail, and are not fixed;** see below. |
| All reproductions but the 11 of overload | dc4def2 | 138 of 158 pass; see below. |

Seed 7014065 reports an in-sync disk without a committed entry. By its trace the checker is wrong: two transactions with one id and different outcome keys got one timestamp in two logs,
and `InvariantChecker::check_acknowledgement` took the other one's record. The acknowledged record had all four acknowledgements. The checker should match the outcome key too. No second reader has seen this,
and the manual was not found to say whether two transactions may share a version. Seed 7005694 stays `HEALTH_DEGRADED` (U16) while the map's revision keeps rising.

Of the other 20 reproductions, five show documented behavior (G1, U14 twice, E10's remainder, and a resend's weaker durability). Fifteen gave no valid verdict, and were not adapted:
five read the old layout of a disk, four need an approved change of the API, two need the programs of 0ede9cc, one lacks `protoc-gen-go`, and one cannot stop a commit log any more.
`rebuild-overflow-fails-whole-site` is refused space in its set-up, and `recover-merges-histories` was refused `controller recover` at a load average of about 60. A copy that prints the reason then passed, so the reason is unknown.

The sanitizers, real Amazon S3 and etcd 3.5 were not run.

## Missed gates

| Gate | State |
|---|---|
| 20,000 seeds pass | U15, U16 and seed 7014065 are open. |
| 1.8 times PostgreSQL, 600 us | Stalls of 100 to 240 ms, whose cause is not known, set the rate. The best step of 5 s was 21,707 tx/s. |
| Every core; reads from the nearest copy | Not begun. One loop per node is the ceiling on 48 machines. |
| Four nodes a site, 20,000 connections | The one run had a gap of 4.4 s and 2,900 failed transactions. With 9,000 connections, [5 of 8 runs pass](decisions/generator-collapse.md#the-gate), over three set-ups of the generator. |
| Flat goodput (U9, F4) | Refusals cost too much CPU; with mostly lookups, a node far over its capacity serves 10%. `SurgeKnownIssue` and the `IsExpectedTo` tests hold the gate. |
| No failure at a site's loss under 20,000 lookups a second | **F9 is probably a regression** of the latency window: 396 counter transactions failed on 48 machines, against none before. |
| A full disk only refuses | S7 and U6 are open; S8, S28 and G3 are narrower. Storing photos at full rate still evicts disks. |
| A new mechanism deletes the old one | The partner commit stands beside the former path, which busy nodes take. Staged values stand beside inline ones, and the old disk layout is read for its migration. No search for leftover rules and constants was made. |
| Each change's own gain | The partner commit was timed with two other changes, and the parts of the counter window only together. |
| `src/` shrinks; simpler failure detection | It grew by 13,200 lines, and detection has as many constants. |
| Deterministic tests in 10 minutes | Lab tests still use real time. A fresh clone took 13 minutes on a loaded machine. |

## Next

1. F9, since it fails counters in the main job. Then the stalls, several loops per node, and reads from the nearest copy.
2. Recovery: rebuild by files, backup and restore on every node, and growth.
3. Applications and operators; the manual; the journal's pages of lessons.

## Leads

- **The stalls.** Six nodes at 12,000 tx/s for 24 s stalled only in the first step after a jump of the rate (130 to 520 ms), on a disk and in memory alike. In one run on the benchmark machine,
  p99 was 238 ms on its disk and 51 ms in memory, with unequal steal. We suspect device bytes: 63 KB for each 18 KB of log, from zero-filling and flushes. Profile-guided builds are untried.
- A storage batch that both drops a generation and carries large cells would be mishandled. No caller builds one.
- Trimming ignores epochs, so a copy with an unusable base might lose entries of its new lineage. Whether such a copy can acknowledge appends was not checked.
- An observer's old acknowledgement might count after a forced recovery. That is from reading, and was not reproduced.
- Old tables' file checksums are no longer verified before their migration; their block checksums are.
- `DelayTest.SlowDisksInBothSites*`, `RebuildLoadTest` and `ReturningSiteDelaysFewCounters` have thin margins.
- The rvalue overloads of `send` and `send_to_owner` no longer save a copy, and can go.
- When all disks slowed to 700 ms one group after another, commit logs stayed on one copy for at least 20 s (one run, on a loaded machine). A disk on trial may never pass while all are slow.
- A restore can forget a failed attempt, so a delayed duplicate of it may commit after the name is freed. `docs/api.md` states this.
- A token that may write a whole keyspace can abort another office's helper there, if that has the default outcome key.
- For 27 hours after an upgrade, any unavailable volume can fail a helper.
- The exactly-once model has no deletes, shared records, continuous backups or old outcomes.
- A change of a proto rebuilds nearly everything, at about 50 core-minutes.
