# Audit of the promises

Model-written. The client, checker and verdicts were written from the requirements, `docs/` and `proto/twinstore/v1`,
without reading the implementation, the lab's workload or its checker. **The verdicts are for commit 1e07f7d.** All 112 lab runs and both
runs on separate machines passed: no acknowledged write was lost, and no reply was wrong. [Three findings](#open) are open.

```sh
audit/run.py                                    # 44 scenarios at both copy settings; 1 to 4 minutes each, and 12 for long-outages
audit/run.py --scenario random --seed 2 3 4 --small-storage   # more overlapping faults; --help lists the scenarios
audit/record.py --help                          # the same load and checks, for any cluster
audit/mutate.py HISTORY                         # corrupts a correct history, and requires the checker to notice
```

## Method

The client records every attempt over the JSON API: request, reply, node, start and end. Its load:

| Clients | Operations |
|---|---|
| Offices, which fail over | Inserts, deletes, transfers, write-skew attempts, adds and sequence numbers; transactions of 30 keys over more than 12 volumes |
| Hot-key writers | Blind puts and deletes of a few keys, with and without a `{tag}`, between conditions, adds, changes of type, reads and scans |
| Pinned to each node | Reads and writes, so that paused and cut-off nodes receive requests too |
| Duplicates and lookups | `Commit` and `GetTransaction` for transactions that another client has in progress, or sent seconds ago |
| Scans | All three priorities; some in partitions, and some slow enough to span a failover |
| One writer per volume | New records, which measure the service gaps |

One counter commit in 20 has a timeout of 5 to 120 ms. Half of the refused transactions are abandoned.

A fault scenario ends by trusting status: once it says healthy and failover ready, one site loses power and is
wiped. Unknown outcomes are then resolved, and every key is read from the other site by `Get` and by `Scan`.

Versions only propose an order of writes. The checker tests that order against real time for each record, and looks for
cycles among write, read, anti-dependency and real-time edges. It then replays the writes by version: each condition must hold just
before its commit, and each scan must equal the state at one timestamp. A lookup that finds an outcome counts as an acknowledgement.

The checker can fail. `audit/mutate.py` corrupts lookups, labels, conditions, overwrites, adds and scans in 11 ways, and all were caught in each of two
histories of this commit. `tests/audit`, which corrupts the office load's replies, also passes.

## Runs

Each ran once. Labs have 8 nodes, 16 real disks, 24 volumes and a 200 Mb/s link. Up to four shared an 8-vCPU virtual machine, with 1 to 6% steal
time; `detection` and `overload` ran alone. The `random-*` scenarios and `long-outages` had 1 to 3 offices a site instead of 8.

| Run | Passed | Calls | Commits | Of hot keys | Lookups | Longest gap |
|---|---|---|---|---|---|---|
| Every scenario but `random`; seed 501 | 86 of 86 | 1,816,392 | 616,802 | 162,610 | 107,920 | 11.0 s |
| `random`, seeds 507 to 509, 48 offices | 6 of 6 | 105,547 | 39,198 | 5,280 | 5,051 | 2.5 s |
| `random`, seeds 502 to 506, `--small-storage`, 40 hot-key writers, jumping clocks | 10 of 10 | 141,107 | 57,443 | 32,204 | 7,467 | 3.3 s |
| `random-pipeline`, `-durability`, `-damage` and `-rollbacks`, seed 2, jumping clocks | 8 of 8 | 250,412 | 84,078 | 30,180 | 14,260 | 7.2 s |
| `lost-majority` again | 2 of 2 | 21,347 | 5,970 | 1,299 | 1,174 | 1.8 s |
| Separate machines, 1 copy per site | yes | 48,972 | 20,761 | 10,821 | 2,180 | 6.7 s |
| Separate machines, 2 copies per site | yes | 47,431 | 20,135 | 10,306 | 2,159 | 7.7 s |

For jumping clocks, a preloaded library that is not in the repository moved each node's wall clock every 11 s, to between 0 and 600 s ahead.

Gaps are upper bounds. In the 11 s gap, the volume's writer sent nothing for 10.5 s, because the client process was short of CPU. On separate machines the
longest is step 6, in which only the stale site ran for 6 s. Gaps exclude the intervals in which the documentation allows an outage: a blackout, a lost controller
quorum, a double fault, full disks, and the overlapping faults of `random`. `detection` measures them precisely, with one and two copies:

| Fault | Hung disk | Paused node | Site without power |
|---|---|---|---|
| Gap, s | 0.21, 0.27 | 0.49, 0.52 | 0.42, 0.42 |

Beside two other labs, on 203d034, the hung disk took 1.0 and 1.2 s.

The separate machines were eight virtual machines of 2 cores with one node each, and one of 1 core for the witness; steal time was 1 to 10%. They ran both
clusters at once, each deployed with `twinstore init`: 16 disks, 24 volumes, 8 MiB write buffers and a scrub every minute. A power loss there discards the
kernel's unsynced writes, etcd's included. The steps took 5 minutes under load, and both clusters became healthy between them without an operator:

1. Power loss of a machine with a node and a controller. One wall clock in each site then jumps, by +600 s and -600 s.
2. North loses power for 9 s.
3. South is paused for 8 s.
4. The clocks jump back, and another program fills one node's file system for 12 s.
5. Every machine loses power.
6. North loses power. South takes writes alone for 8 s and loses power. North returns 6 s before South.
7. The witness loses power, and then a South machine with a controller.
8. South loses power, and again 1 s after its restart.
9. North loses power for good. The read-back uses South alone.

## Promises

"Held" means no violation in these runs. The name in parentheses is the checker's, and counts are of the labs.

| Promise | Source | Evidence | Verdict |
|---|---|---|---|
| No acknowledged transaction is lost (`no-lost-write`) | requirements | Read-back after each scenario, and after real power loss | Held |
| An acknowledged write is in two sites, or in two disk groups; the reply says which (`durability-label`) | requirements, api.md | No `TWO_SITES` while a site was down or the link was cut. `random-durability` searches the log files after blackouts: 3,234 records were where their replies and lookups said, 147 of them in one site only | Held |
| With one failure domain left, writes are refused | guarantees.md | `one-group` | Held |
| No record has two histories; a former owner cannot commit (`single-history`) | requirements | Clients pinned to paused, cut-off and revoked nodes. No scrub reported `REPLICA_MISMATCH` | Held |
| Each record is linearizable (`linearizable`) | requirements | Every read, condition, conflict and scanned record, also across wall clock jumps | Held |
| Counter transactions resume within 30 s (`counter-gap`) | requirements | Longest interval without a commit, per volume | Held |
| A site failure stops service for under 1 s | README | `detection` | Held at about 250 tx/s on 8 nodes |
| Reduced redundancy is reported per volume, and status counts only working copies (`honest-status`) | requirements | Status polls against the injected faults, from 4 s after each; three disks and a group in sequence | Held; the documented 400 ms was not measured |
| A last copy, and the recovery, reach the webhook | monitoring.md | `alerts` | Held |
| No silent timeout; a busy reply has `Retry-After` (`explicit-refusal`) | requirements | Every running node replied within 5 s to requests with a 2 s timeout | Held |
| Lower-priority work is refused as busy | requirements | 27,334 busy replies, and 57 `deadline_exceeded` | **Mostly met**; finding 2 |
| An overloaded survivor keeps serving counters | requirements | `overload` confines South to one CPU: gaps of 1.6 s, explicit refusals, and no batch or report timeout | Held; the 170% and the latency were not measured |
| Requests are refused only when a site has more work than it can do | admission.md | A step in the link's round trip | **Not met**; finding 1 |
| Reports lag by at most 5 minutes, and no more than `stalenessMs` | requirements, api.md | No scan was older than it said. The highest figure was 1.9 s, also across clock jumps | Held; a refused report is not counted as lag |
| Both sites serve offices, and any node accepts any request | requirements, api.md | Clients at every node | Held |
| Transactions are atomic and strictly serializable (`serializable`), also beyond 12 volumes | guarantees.md | No dependency cycle, and every condition held at its commit. `wide` fails coordinators and participants | Held |
| Overlapping overwrites of one key keep that order | architecture.md | `hot-keys`, `random-pipeline` and `random-moves`: up to 80 writers and 203 writes a second to one key, with round trips of 20 to 120 ms | Held |
| A transaction id takes effect once, and a resend returns the first outcome (`exactly-once`) | api.md | 32,118 overlapping attempts; resends after the last fault; sums and sequence numbers | Held; not for 24 hours |
| `GetTransaction` returns that outcome (`lookup`) | api.md | 135,872 lookups. None found nothing after a reply, another lookup or a read had shown the commit | Held |
| Busy and unavailable mean that nothing was applied (`refused-not-applied`) | api.md | 49,206 refused transactions; none was read or found | Held |
| All pages and partitions of a scan are one snapshot (`consistent-scan`); it expires after 60 s | api.md | 79,643 scans; `limits` | Held; see finding 3 |
| Exit codes and client errors tell "nothing applied" from "unknown"; a helper's second run settles it | cli.md, clients.md | `command`: 792 commits. `library`: 106 unknown outcomes settled, and exact totals | Held for the command and Python |
| A backup is one snapshot, resumes, detects damage, and restores in each mode and into other volume counts | backup.md | `backup` and `restore`, across site failures and a link cut | Held; at most 50 MB |
| Import applies nothing twice, orders repeated keys, refuses a bad row, and reads what export wrote | cli.md | `import` and `repeated-keys`, across failures; `full-disks` | Held |
| A stale site serves no old data | guarantees.md | `stale-site`, and step 6 | Held |
| Overlapping faults cost only time, also with one disk group destroyed | guarantees.md | `random` | Held |
| Emptied, corrupted and rolled-back disks, nodes and sites are repaired without an operator | guarantees.md, disks.md | `disks`, `groups`, `nodes`, `sites`, `blackout`, `rejoin`. `random-damage` deletes, truncates or alters single files | Held |
| A node that stays away is rebuilt after ten minutes | failover.md | `long-outages` | Held |
| Other volumes serve while one has no working copy | runbooks.md | `random-volumes` | Held |
| Guided recovery restores service, and keeps the writes from before the failure | maintenance.md | `accept-loss`; its history is not checked for the accepted loss | Held |
| Full disks refuse puts by name, serve reads and deletions, and lose nothing | disks.md | `full-disks`, and step 4 | Held |
| Service and node failover continue without the witness, which may return empty | controllers.md | `witness`, and step 7 | Held |
| The quorum returns after crashes; one emptied or rolled-back member forks no map | controllers.md | `controllers`, `random-controllers`, `random-rollbacks` | Held; controllers.md names an exception, which these did not produce |
| `controller recover` restores service without a site and the witness | controllers.md | `lost-majority` | Held |
| A revoked node leaves service, and returns with its new certificate | deployment.md | `revocation` | Held |
| Drain, suspension, disk replacement, node removal and a new keyspace keep the service and the data | maintenance.md | `drain`, `maintenance`, `removal`, `random-moves` | Held |
| Limits on keys, values, operations and ids; roles, revoked tokens and error codes | api.md | `limits` | Held |

### Not tested

- Rates, latencies and scale: 2,000 tx/s, 48 nodes, 30 TB, and a rebuild's effect on counters. The audit sends a few hundred calls a second.
- A link cut or a slow link between separate machines on this commit; the labs cover both. Packet loss.
- Drifting monotonic clocks, unreadable sectors, and outcomes that are hours old.
- Protobuf bodies, except through the commands. The TypeScript client, and the C++ transaction helper.
- Adding nodes or disks, certificate renewal, HTTP limits, Prometheus rules, the dashboard and the package.

## Findings

### Open

1. **A longer round trip on an empty link counts as overload, for ten minutes.** With 20 tx/s on a 200 Mb/s link, `twinstore-lab fault slow link --link-mbit 200
   --link-rtt-ms 30` raises the round trip from 2 ms. An import of 3,000 rows then takes 19 to 27 s, until 600 s after the lab's start. Afterwards, and in a lab that starts at 30 ms, it
   takes 0.4 s. Counters are refused too if their requests are slow for another reason. In `hot-keys` on 0b06b40, alone on 8 cores, 18% were busy for 16 s after steps to 30 and 80 ms; that the
   round trip caused those is inferred.
2. **Some batch and report requests get `deadline_exceeded` instead of busy:** 57 in 112 runs, none of them in `overload`. The reply is explicit and in
   time, but leaves a batch write's outcome unknown. The audit counts these, and does not fail on them.
3. **Scans can still meet the limit of open snapshots after faults:** 27 refusals in 112 runs, and none on separate machines, where be9f93e had 274. The client abandons some scans after an error, and
   each keeps its snapshot for 60 s; whether that explains all of them is not known.

### Closed

| Found on | Finding | Change | Check on 1e07f7d |
|---|---|---|---|
| 211dfeb | A transaction that touched a waiting volume kept other records locked for 5 minutes, and status showed nothing. | The locks remain, and status reports `RECORDS_LOCKED`. | The checker does not require the code. |
| 211dfeb | The `SITE ALONE` table was inverted during a link cut. | Status omits it then. | Not repeated. |
| 651899c | Completed partitioned scans kept their snapshots, so counter scans failed. | 99f200e | `scans` |
| 651899c | After a site returned, every scan was refused for 13 to 100 s. | fe25f81 | `scans` |
| be9f93e | **Wrong answer:** `stalenessMs` included a 600 s jump of the wall clock. | 04d4c95 | Jumping clocks, and steps 1 to 4 |
| be9f93e | Resent commits said `TWO_DISK_GROUPS` while both sites were up. | 62542ec | Such labels appeared only in `rejoin` and `lost-majority`, where North is off for longer than the recorded fault. |
| b937f03 | The controllers never regained a quorum, because a removed member kept being chosen to resume. | 9fabb3b, 5bffb3e | `random`, `random-controllers` |
| 5e76215 | Crashes alone could empty two members, and leave all five waiting for `confirm-restart`. | 5bffb3e | `random-controllers`; seeds 61 and 79, which had failed, passed on 797dbc0. |
| 7521a3f | `import` gave up within 7 s of a site failure. | 8095166 | `import` |
| 2e84e63 | An `add` to text is a stored outcome, which api.md did not say; a client that followed it resent for ever. | api.md | Hot-key load |
| bf496ba | **Wrong answer:** running a transaction helper again, the documented way to settle an unknown outcome, reported "nothing applied" for a committed transaction. | 3ef8e32 | `library` |
| bf496ba | **Crash:** a table file that was truncated under a running node aborted it in a RocksDB assertion. | d7166a8 | Five runs of a direct reproduction that had aborted in 2 of 2; `random-damage` |
| 0b06b40 | A node with a damaged `state` file did not start, and no page said what to do. | 4f3032a | Documentation only. |

3ef8e32 changed one expectation of the audit, from `invalid_argument` to `already_exists` for a changed request under a used id. It is as strict.

While the code was changing, 234 further lab runs of 2e84e63 to 4f3032a ended or hung, and 224 passed. Five failed on the stored `add` error, one on the truncated table and two on errors of the audit.
Both runs of `library` hung on the helper's error.

## Errors of the audit

- Until 295dedb no audit reached the protocol for transactions over more than 12 volumes. Until b920863 none sent a tagged key, a concurrent duplicate or a lookup during a fault,
  and the load was too small to fill a write buffer.
- Gaps were measured with the offices' own commits, so time spent waiting for a contended key looked like an outage of up to 10 s. A writer per volume replaced that.
- The first guess for the truncated table, that background verification aborted, was wrong. Scans and other reads did.
- One corruption in `mutate.py` went unnoticed once, because it altered only the first attempt of a resent transaction. It now alters all attempts.
- `random-durability` first looked for the logs in the wrong directory. `random-rollbacks` tried to restore a snapshot of an empty controller, and `random` to wipe a paused node; the lab refuses both.
- A power loss closes no connection, so requests that begin within 2 s of one may get no reply. The fault windows of separate machines allow that.
