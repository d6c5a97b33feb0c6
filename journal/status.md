# Status

Model-written, for the code at 2b08c82. The version is 0.3.0-dev; nothing has been released since 160e5a6. [known-issues.md](../docs/known-issues.md) lists the open bugs.
No known bug loses an acknowledged write.

## Done since 160e5a6

| Area | Result |
|---|---|
| Exactly once | [One rule](decisions/exactly-once.md) in the node, the restore, three clients and the command. Disk format 5. |
| Losses and wrong answers | W1 to W10 are fixed, and so are those of the former README, except E9 and the remainders of U12 and N31, which are limits with their arguments. |
| Backups | They [distrust their store](decisions/backup-store-trust.md), and have [one format](decisions/backup-single-format.md). |
| Sick site | [Suspension, trial and return](decisions/sick-site.md). Throttled disks fail no commit, against 89 to 100% before. |
| Settings and clients | [Settings in the map](decisions/cluster-settings.md), two roles, `/readyz`, clients that stay spread, scans that survive restarts. |
| Commit path | The second sync is [deleted](decisions/one-sync.md). Nothing else has begun. |
| Tests | Data of 160e5a6 is archived. `make test` took 603 and 616 s on a loaded machine with a warm compiler cache, against 1,038 s; a cold build adds about 170 s. |

## Figures

| Measure | 160e5a6 | Now | Method |
|---|---|---|---|
| p50 / p99 at 2,000 tx/s, ms | 16.3 / 33 | 14.9 / 20 | [Three alternating runs](measurements/cost-of-names-and-one-sync.md) |
| Median commit at 2,000 tx/s, ms (gate 8) | 11.9 | 10.3 | The same |
| p50 at 18,000 tx/s, ms | 52 | 49, within the noise | The same |
| Service gap, 8 nodes, 2,000 tx/s | | 0.43 to 0.46 s | `drill site-failover`, all 7 scenarios, once each |
| Lines in `src/` | 67,400 | 70,300 | |

The rate against PostgreSQL and the rebuild were not measured again: 1.0x, and a counter p99 of 1.3 to 6 times healthy.

## Checks

| Check | Code | Result |
|---|---|---|
| 20,000 new simulator seeds, from 3,000,000, all with the exactly-once workload | 709886b | **One failure:** [N40](bugs/bug-N40-drifting-clocks-delay-scans.md), slow scans under clock drift. No wrong answer. |
| 27 planted removals of the exactly-once rule, and that of the recovered add | 2b08c82 | All caught, by a loop over `plant_bugs.py`'s functions. The other planted bugs were not run together. |
| The [independent history check](measurements/promise-check-61338ab.md), repeated with a new seed | 2621b3b | 8 scenarios and 25,912 commits, no violation. Where a site was destroyed during the other's suspension or trial, `accept-loss` lost 240 single-site commits, as documented. |
| `drill sick-site`, 6 of 23 scenarios on a new seed | 2b08c82 | No counter transaction failed from 10 s after the fault, or during the return. All 23 had passed once earlier, 9 of them only after failing on shared CPUs. |
| `drill chaos` for 90 s; the demo | 2621b3b; 709886b | Both pass. |
| The reproductions of table W | 709886b | 11 of 11 pass unchanged. |
| All reproductions but the 11 of overload | 709886b | 139 of 158 pass; see below. |

Of the other 19 reproductions, 8 show open bugs (F2, F3, G1, G2, G3). Four need an approved change, and pass as copies: a weaker durability at a site's loss, `/readyz` for `/healthz`,
a chunk's file name, and a commit moved before the restore that now blocks it. Three are outdated, two need the programs of 0ede9cc, and one lacked `protoc-gen-go`.
`webhook_misses_escalation` failed its set-up beside other labs, and passed alone.

Independent checks found [one lost update](bugs/bug-L17-recovered-add-keeps-version.md) and [eight faults of exactly once](measurements/exactly-once-check-09c68b7.md), one of them a new silent loss. All but a misleading message are fixed.
The fixes changed what two models and the audit accept under a shared keyspace name. A second reader found that two of them counted refused requests as rivals; both are stricter now.

## Missed gates

| Gate | State |
|---|---|
| `src/` shrinks with the fixes of losses | It grew by 2,900 lines in all. Exactly once lost about 1,100; backups, scans, the site verdict and settings added more. No code for old programs was found to remain. |
| 20,000 seeds pass | One fails (N40). |
| Failure detection is simpler | One comparison and one backoff, but 1,343 lines against 1,418, 700 more for the site verdict, and as many constants. |
| A dead commit log (F2), three witnesses (F3) | Not begun. |
| Flat goodput (F4, U9) | The simulator has a CPU model. [A prototype](decisions/counter-window.md) roughly doubled goodput on a full link, missed the gate, and is not adopted. The rebuild cases were not examined. |
| The sick site without spare CPU | A failing trial ends late, and fails up to 13% of counters. U4 remains for single large commits. Not run on 48 nodes or hard disks. |
| Deterministic tests | No fake etcd member, and no pause of RocksDB's jobs: 1,171 overloaded runs had no failure. Lab tests still use real time. |

## Next

1. The layout's moves, before branches diverge. `src/node/old_outcomes.cc` and `src/client/backup_directory.cc` belong in `src/upgrade/`. The backup-only fields are still in the public messages.
2. F2, F3 and F4; commit path steps 1 and 2; storage. The benchmark and `lab/workload` should send an outcome key, which saves a volume per commit.
3. The journal's pages of lessons.

## Leads

- When all disks slowed to 700 ms one group after another, commit logs stayed on one copy for at least 20 s (one run, on a loaded machine). A disk on trial may never pass while all are slow.
- A restore can forget a failed attempt, so a delayed duplicate of it may commit after the name is freed. `docs/api.md` states this.
- A token that may write a whole keyspace can abort another office's helper there, if that has the default outcome key.
- For 27 hours after an upgrade, any unavailable volume can fail a helper.
- The exactly-once model has no deletes, shared records, continuous backups or old outcomes. Real Amazon S3, `follow_runbooks.py` as a whole and the sanitizers were not run.
- A change of a proto rebuilds nearly everything, at about 50 core-minutes. Precompiled third-party headers saved 25% in `src/` and 55% in a test, in single timings.
