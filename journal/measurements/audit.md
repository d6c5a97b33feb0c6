# Audit of the promises

Model-written. The client, checker and verdicts were written from the requirements, `docs/` and `proto/twinstore/v1`,
without reading the implementation, the lab's workload or its checker. In no run was an acknowledged write lost, or a record, scan, change or restored moment wrong.
The audit found one defect, a [false expiry of feed tokens](#findings), and three wrong statements in the documentation. **Only the runs marked F are of the final code** (7a98cf9, which b533dcb
follows without a change to it), and each verdict names the commits of its evidence.

```sh
audit/run.py                                    # 48 scenarios at both copy settings; 1 to 4 minutes each, and 12 for long-outages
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
| Search pages | `singlePage` scans of the accounts and the hot keys |
| Shared ids | Different requests, with different keys and keyspaces, under one id: at once, and up to 20 s apart |
| Feed readers | Four feeds, each page from any node; one is read again from its start after the last fault |
| One writer per volume | New records, which measure the service gaps |

One counter commit in 20 has a timeout of 5 to 120 ms. Half of the refused transactions are abandoned.

A fault scenario ends by trusting status: once it says healthy and failover ready, one site loses power and is
wiped. Unknown outcomes are then resolved, and every key is read from the other site by `Get` and by `Scan`.

Versions only propose an order of writes. The checker tests that order against real time for each record, and looks for
cycles among write, read, anti-dependency and real-time edges. It then replays the writes by version: each condition must hold just
before its commit, and each scan must equal the state at one timestamp. A lookup that finds an outcome counts as an acknowledgement.

A feed must deliver each mutation of each committed transaction once, in its key's order, with the right record, and before its `completeVersion` passes it.
A restored moment must equal the replay of the acknowledged writes up to its version.

The checker can fail. `tests/audit` corrupts a recorded history in 40 ways, 19 of them for the new checks. `audit/mutate.py` adds 11 for hot keys, and all were caught on A.
The token check must fail for a token without prefixes, which its scenario tests. The undo's check has no such control.

## Runs

Each ran once, unless it is listed twice; the digit is `copies_per_site`. Labs have 8 nodes, 16 real disks, 24 volumes and a 200 Mb/s link. Two ran at a time on a 32-core virtual machine
with a load average of 8 to 120. Ten runs on A used the earlier audit unchanged. [Findings](#findings) and [changed checks](#changed-checks) account for every failure.

| Commit | Passed | Calls | Commits | Feed changes | Longest gap | Scenarios |
|---|---|---|---|---|---|---|
| A: 7364fb4 | 21 of 24 | 799,234 | 276,512 | 541,185 | 3.9 s | `blackout` 2, `sites` 1, `random` 2, `stale-site` 2, `site-then-group` 1, `hot-keys` 2 **failed**, `wide` 2, `link` 2, `disks` 2, `tokens` 1, `stale-site` 1, `continuous-backup` 2 **failed**, `slow-nodes` 2, `groups` 1, `random` 2, `random-durability` 2, `hot-keys` 2, `continuous-backup` 2, `nodes` 1, `random-commit-logs` 2, `witness` 2, `random-commit-logs` 1 **failed**, `disk-sequence` 2, `one-group` 2 |
| B: 35d069a | 16 of 19 | 1,047,297 | 357,001 | 1,206,580 | 4.3 s | `accept-loss` 2, `rejoin` 1, `random-damage` 2, `random-volumes` 2 **failed**, `random-commit-logs` 1 **failed**, `full-disks` 2 **failed**, `backup` 2, `slow-survivor` 2, `random-volumes` 2, `overload` 2, `restore` 2, `scans` 2, `random-moves` 2, `limits` 2, `lost-majority` 2, `controllers` 2, `random-pipeline` 1, `command` 2, `library` 2 |
| C: 839bbe2 | 9 of 24 | 959,259 | 298,260 | 1,114,446 | 2.4 s | `alerts` 2 **failed**, `removal` 2, `drain` 2, `maintenance` 2, `revocation` 2, `import` 2, `repeated-keys` 2, `random-rollbacks` 2 **failed**, `detection` 2 **failed**, `random-controllers` 1 **failed**, `random` 1 **failed**, `random` 2 **failed**, `full-disks` 2 **failed**, `random-durability` 1 **failed**, `random-commit-logs` 2 **failed**, `blackout` 1 **failed**, `sites` 2, `link` 1 **failed**, `disks` 1 **failed**, `groups` 2, `wide` 1 **failed**, `site-then-group` 2 **failed**, `nodes` 2 **failed**, `accept-loss` 1 |
| D: 7106247 | 9 of 9 | 294,009 | 84,435 | 334,105 | 3.2 s | `alerts` 2, `random-commit-logs` 1, `wide` 1, `random` 2, `sites` 1, `blackout` 2, `stale-site` 2, `disk-sequence` 2, `random-durability` 2 |
| F: b533dcb | 12 of 12 | 370,758 | 120,384 | 441,495 | 3.0 s | `blackout` 2, `random` 2, `one-group` 2, `stale-site` 2, `site-then-group` 1, `sites` 2, `disk-sequence` 2, `random-commit-logs` 2, `alerts` 1, `link` 2, `witness` 1, `disks` 2 |

Gaps are upper bounds. They exclude the intervals in which the documentation allows an outage: a blackout, a lost controller quorum, a double fault, full disks, and the overlapping faults of `random`.
`detection` measured 0.22 s for a hung disk, 0.50 s for a paused node and 0.45 s for a site without power, on C.

### Separate machines

Commit D. Eight virtual machines of 2 cores ran one node each, one of 1 core the witness, and another the clients and `backup follow`. They ran two clusters at once, with one and two copies per site,
over a 4 ms link. A power loss there discards the kernel's unsynced writes, etcd's included. The steps took 4 minutes under load, and needed no operator:

1. Power loss of a machine with a node and a controller, and then of one with a node. One wall clock in each site jumps, by +600 s and -600 s.
2. North loses power for 8 s, and then South. The clocks jump back.
3. Every machine loses power, three times; the third time 4 s after a restart.
4. North loses power. South takes writes alone for 7 s and loses power. North returns 6 s before South.
5. The link is cut, and 7 s later every machine loses power.
6. The witness loses power, and then a South machine with a controller.
7. North loses power for good. The read-back uses South alone, and four moments of the continuous backup are restored into another cluster.

A shorter run on F had these steps: North loses power; every machine does; North does, and South 5 s later; South loses power for good, and is declared lost before the read-back.

| Commit | Copies per site | Passed | Calls | Commits | Feed changes | Restored records | Longest gap |
|---|---|---|---|---|---|---|---|
| D | 1 | yes | 210,271 | 63,231 | 348,574 | 213,693 | 4.4 s |
| D | 2 | yes | 202,408 | 61,237 | 388,447 | 140,416 | 7.3 s |
| F | 1 | yes | 95,086 | 29,958 | 193,362 | 119,963 | 4.3 s |
| F | 2 | yes | 94,944 | 29,561 | 189,828 | 106,080 | 3.9 s |

Each of these gaps follows a restart of every machine. On D with one copy per site, the feed that was read again from its start waited until North was declared lost.

## Promises

"Held" means no violation in these runs. The name in parentheses is the checker's. "All" means every run of every commit, the separate machines included; the checks of feeds, shared ids, search pages and
commit logs were absent from the ten unchanged runs.

| Promise | Source | Evidence | Verdict |
|---|---|---|---|
| No acknowledged transaction is lost (`no-lost-write`) | requirements | Read-back from one site. All | Held |
| An acknowledged write is in two sites, or two disk groups; the reply says which (`durability-label`) | requirements, api.md | No `TWO_SITES` while a site or the link was down: all. `random-durability` found over 5,000 records in the log files where the replies said: A, C | Held; finding 3 |
| With one failure domain left, writes are refused | guarantees.md | `one-group`: A, F | Held |
| No record has two histories; a former owner cannot commit (`single-history`) | requirements | Clients pinned to paused and cut-off nodes: all. Revoked node: C | Held |
| Each record is linearizable (`linearizable`) | requirements | All; across wall clock jumps on D | Held |
| Transactions are atomic and strictly serializable (`serializable`) | guarantees.md | All; `wide`: A, C, D; `hot-keys`: A; `random-pipeline`: B | Held; finding 4 |
| Counter transactions resume within 30 s (`counter-gap`) | requirements | All | Held |
| A site failure stops service for under 1 s | README | `detection`: C | Held at about 200 tx/s on 8 nodes |
| An id takes effect once per keyspace, whatever the keys; a resend and `GetTransaction` return its outcome (`exactly-once`, `lookup`) | api.md | Over 59,000 `already_exists` replies, each with a rival; no two rivals committed. All | Held; not for 24 hours |
| A reply with `Twinstore-Not-Applied` applied nothing; refusals have it, and unknown outcomes do not (`refused-not-applied`) | api.md | Over 116,000 refused transactions. All | Held |
| No silent timeout; a busy reply has `Retry-After` (`explicit-refusal`) | requirements | All | Held |
| Lower-priority work is refused as busy | requirements | Over 6,600 busy replies, and about 30 `deadline_exceeded` | **Mostly met**; finding 6 |
| An overloaded survivor keeps serving counters | requirements | `overload`, gap 1.9 s: B | Held; the 170% and the latency were not measured |
| Reports lag by at most 5 minutes, and no more than `stalenessMs` | requirements, api.md | At most 2.4 s in the labs. All | Held; a refused report is not counted as lag |
| A scan is one snapshot; a search page is one snapshot of its range, and skips no key (`consistent-scan`) | api.md | Over 98,000 scans, 38,000 of them search pages. All. Expiry after 60 s: B | Held |
| The feed has each change once, in key order, by `completeVersion`, from any node and across failovers (`change-feed`) | change-feed.md | All | Held |
| A feed's token lasts while a copy has the entries (`feed-retention`) | change-feed.md | Violated on A, B and C; not on D or F | **Fixed**; finding 1 |
| A continuous backup restores exactly the transactions up to a version, survives being killed, and waits out failovers (`restored-moment`) | continuous-backup.md | `continuous-backup`: A. Separate machines: D, F | Held |
| An undo reverts a job once, and keeps later writes | continuous-backup.md | `continuous-backup`, repeated across a site failure: A | Held |
| Status counts only working copies of volumes and commit logs, and no volume survives more than its weakest commit log (`honest-status`) | requirements, monitoring.md | Polls from 4 s after each fault. All | Held; the documented 400 ms was not measured |
| Status says whether counters are served (`counter-status`) | monitoring.md | Never `SERVED` while a volume failed every write for 4 s, nor `STOPPED` while all committed. All | Held; finding 5 |
| A slow node is named within 5 s (`slow-node`) | lab.md | `slow-nodes`, network and event loop: A | Held |
| A last copy, and the recovery, reach the webhook | monitoring.md | `alerts`: C, D, F | Held |
| A token stays within its prefixes, also with another's page or feed token, and expires | deployment.md | `tokens`, before and after a site's loss: A | Held |
| A stale site serves no old data | guarantees.md | `stale-site`: A, D, F. Step 4: D | Held |
| Overlapping faults cost only time, also with a disk group destroyed, such as a commit log owner's during a blackout | guarantees.md | `random`: A, C, D, F. `random-commit-logs`: A to F | Held |
| Emptied, corrupted and rolled-back disks, nodes and sites are repaired without an operator | guarantees.md | `disks`, `groups`, `nodes`, `sites`, `blackout`, `rejoin`, `random-damage`; see the runs | Held |
| Other volumes serve while one has no working copy | runbooks.md | `random-volumes`: B | **Withdrawn in part**; finding 2 |
| Guided recovery keeps the writes from before the failure | maintenance.md | `accept-loss`: B, C; the rest of its history is not checked | Held |
| Full disks refuse puts by name, serve reads and deletions, and lose nothing | disks.md | `full-disks`: B, C | Held |
| The witness may be absent or return empty; the quorum returns after crashes; no map forks; `controller recover` works | controllers.md | `witness`: A, F. `controllers`, `lost-majority`: B. `random-controllers`, `random-rollbacks`: C | Held |
| Exit codes and client errors tell "nothing applied" from "unknown" | cli.md, clients.md | `command`, `library`: B | Held for the command and Python |
| A backup is one snapshot, resumes, detects damage, and restores in each mode | backup.md | `backup`, `restore`: B | Held; at most 50 MB |
| Import applies nothing twice, and reads what export wrote | cli.md | `import`, `repeated-keys`: C | Held |
| Revocation, drain, suspension, disk replacement and node removal keep the service and the data | maintenance.md | `revocation`, `drain`, `maintenance`, `removal`: C. `random-moves`: B | Held |
| Limits on keys, values, operations and ids; roles and error codes | api.md | `limits`: B | Held |

### Not tested

- Rates, latencies and scale: 2,000 tx/s, 48 nodes, 30 TB, and a rebuild's effect on counters. The audit sends a few hundred calls a second.
- `long-outages`, the rebuild of a node after ten minutes. Most scenarios ran at one copy setting only.
- The upgrade from 0.1.0. Resends after a restore. S3, `backup history`, retention and `BACKUP_BEHIND`. `releaseSnapshot`, and the read log.
- Packet loss, drifting monotonic clocks, unreadable sectors, and outcomes that are hours old.
- Protobuf bodies, except through the commands. The TypeScript client, and the C++ transaction helper.
- Adding nodes or disks, certificate renewal, HTTP limits, Prometheus rules, the dashboard and the package.

## Findings

| | Found on | Finding | Result |
|---|---|---|---|
| 1 | A, B, C | **Wrong answer:** while a volume had no in-sync copy with the entries, a feed got "token has expired", and the same token worked seconds later. A continuous backup would have started a new base. `alerts` and `random-commit-logs` with seed 802 and one copy reproduce it. | Fixed by 5520f0a; both pass on D. **The cost:** an expired token now gets `unavailable` until a destroyed site is declared lost. |
| 2 | B | With one of a keyspace's N volumes unavailable, 1/N of the commits to its other volumes fail, because the id's volume is needed. The runbook said that they serve. | The runbook now states it. **The limit remains.** |
| 3 | C | A transaction acknowledged with `TWO_SITES` just before a site failed got `TWO_DISK_GROUPS` from resends and lookups, against api.md. Ten runs. | api.md now allows it. |
| 4 | C | A failed condition returned a conflict that satisfied it: the key was deleted between the check and the reply. The outcome was right. Once, in `random-durability` with seed 821. | api.md now allows it. |
| 5 | A | Requests that miss a timeout of 5 to 120 ms count as failed counters, so one such client keeps a healthy cluster at `COUNTERS_REFUSED`. | [Fixed](../bugs/bug-E14-short-timeouts-degrade-status.md); the audit no longer pauses its short timeouts. |
| 6 | A to D | A few batch and report requests get `deadline_exceeded` instead of busy. The audit counts these, and does not fail on them. | **Open** |
| 7 | B | While one volume was unavailable, a lightly loaded cluster refused about 350 batch and report requests in 30 s as "busy with higher-priority work". | **Open** |

## Changed checks

Each followed a failure. No second reviewer had checked them when this was written.

| Check | Change | Reason |
|---|---|---|
| Waiting for health | The deliberate short timeouts pause while `COUNTERS_REFUSED` is the only finding. `HEALTH_OK` is still required. | Finding 5 made `hot-keys` wait in vain. |
| `random-volumes` | It skips ids whose volume is unavailable. | The promise changed; finding 2. |
| Equal durability of all reports | Not required within 4 s before a site failure or outage, or during one. | The promise changed; finding 3. |
| A conflict must violate its condition | Not required if another write of that key was concurrent. | The promise changed; finding 4. |
| Feed expiry | At first any expiry failed. It now fails if a copy was kept, or if the feed then advances; a successful page alone is not enough. The first rule is off with logs of 4 MiB. | Copies rebuilt from a snapshot have no earlier log, and `full-disks` sets such logs. The revised check still fails the history of `alerts` on C. |
| Reading feeds to their end | The destroyed site is declared lost if a feed waits for it. | The promise changed; finding 1. |
| `continuous-backup` | It waits for the first base, and for health before the job. | Two errors of the new scenario; one run ended without a verdict. |

## Findings of earlier audits

The audit of 1e07f7d passed 112 lab runs and two on separate machines. It left three findings open: batch work refused for ten minutes after a step in the link's
round trip, which was not measured again; `deadline_exceeded` instead of busy, which is finding 6 above; and refusals at the limit of open snapshots, of which this audit saw none. These were closed:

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

## Errors of earlier audits

- Until 295dedb no audit reached the protocol for transactions over more than 12 volumes. Until b920863 none sent a tagged key, a concurrent duplicate or a lookup during a fault,
  and the load was too small to fill a write buffer.
- Gaps were measured with the offices' own commits, so time spent waiting for a contended key looked like an outage of up to 10 s. A writer per volume replaced that.
- The first guess for the truncated table, that background verification aborted, was wrong. Scans and other reads did.
- One corruption in `mutate.py` went unnoticed once, because it altered only the first attempt of a resent transaction. It now alters all attempts.
- `random-durability` first looked for the logs in the wrong directory. `random-rollbacks` tried to restore a snapshot of an empty controller, and `random` to wipe a paused node; the lab refuses both.
- A power loss closes no connection, so requests that begin within 2 s of one may get no reply. The fault windows of separate machines allow that.
