# Check of the promises on commit 4027901b

A model wrote this record, the clients and the checker. It wrote none of the product, and reused neither `audit/` nor `lab/check`.

**No loss, wrong answer or crash was found.** One early expiry of a change feed is unexplained.

## Method

About 24 clients at both sites record every request and reply while lab processes fail. They run conditional read-modify-writes on six hot keys,
blind puts and deletes, adds, values of 40 KB to 2 MB, reads, paged scans and a change feed. They resend, duplicate, abandon and abort transactions.
The link's round trip is 4 to 30 ms, and up to 320 ms as a fault. At 30 ms, half of 43 sampled commits took under 39 ms, so the partner commit was in use.

At the end, `GetTransaction` settles every unacknowledged name and 600 acknowledged ones. All keyspaces are scanned, and scanned again with one site off.

| Promise | Check |
|---|---|
| No acknowledged transaction is lost or applied twice | Each name has one outcome and version. Records and sums equal those of the committed transactions; large values by SHA-1. |
| Linearizable records, strictly serializable transactions | No stale or uncommitted read. Every condition holds in version order. No cycle of dependencies and real time. |
| Snapshots | Each scan equals the state at one version, holds earlier acknowledged writes, and totals zero. |
| `Twinstore-Not-Applied` | A transaction whose every send was refused or never sent has no effect. |
| Durability labels | No label of two sites while a site is down or cut off. Commits survive a destroyed site, or a destroyed disk group during a site outage. |
| Change feed | Every change once, in order per key, and none behind `completeVersion`. |
| Counters resume within 30 s | One transaction that writes all 24 volumes commits. |
| Redundancy returns without an operator | Status reports it after the last fault. |

The checker detects all 14 corruptions of a recorded history, which cover each row but the last. Every run repeats them.

| Scenario | Faults |
|---|---|
| `partner-nodes` | Kill, pause and power loss of nodes and partner pairs; failed, hung and slow disks; delayed nodes |
| `partner-link` | Full, one-way and short cuts; a slow link; a lost or destroyed site |
| `staged-values` | Drains, blackouts, destruction and rebuild of sites, under more large values |
| `staged-slow-link` | Similar, with one copy per site and a link of 100 or 200 Mb/s |
| `commit-logs` | A log's four disks fail or hang; their nodes also restart, and another node then fails |
| `storage` | Disk replacement; wipe, rollback or corruption of a group, each followed by a blackout |
| `witnesses` | Three witnesses: a site with the active witness, or followed by a controller, node or disk group |
| `overlapping` | Three to five simultaneous faults, sometimes with a blackout |

## Counts

| | Final run: 8 scenarios, 176 s on 5 shared CPUs | Five full runs: 36 scenario runs |
|---|---|---|
| Fault steps | 102 | 521 |
| Committed transactions | 41,529 | 257,381 |
| Of those, without a reply | 181 | 762 |
| Transactions that were only refused | 1,258 | 8,499 |
| Large values | 2,119 | 10,738 |
| Records read | 142,639 | 918,896 |
| Feed changes | 97,726 | 642,747 |
| Volume failovers while a commit log was dead | 8 | 21 |

The longest service gap of the final run was 4.8 s, including the client's timeout on a paused site. In scenarios without a client timeout it was at most 1.3 s.

## Findings

**A feed token expired early,** twice in one run with one copy per site, and never with two. The reply was the documented `aborted`, so no change was silently missed.
Once the reader had been current 4 s earlier, a site had been destroyed and rebuilt, and the other site's disks were intact. The other case followed a dead commit log and node failures.
Nine attempts to reproduce the first case failed. A possible cause, from reading `src/controller/member_selection.cc`: a replacement that was built from a snapshot becomes
the owner, and the original copy is then dropped as surplus with its log.

Three reports of the checker were its own errors. Each was corrected, and the final run used the seed of the last two. A second model accepted the corrections, though the third's history had been overwritten.
The checker counts restarts of the feed, and does not fail on them.

| Report | Cause | Correction |
|---|---|---|
| Unexpected `already_exists` | The client replayed a failed attempt after a later one had committed, and that reply is documented. | It is accepted in that case only. |
| No service for 30 s after a site was paused | The probe retried only the paused site, while other clients committed. | The probe alternates sites. The limit is unchanged. |
| A committed transaction was reported as aborted | The client looked up `state/` for a transaction that wrote only `south/`. | It uses a mutated keyspace. |

## Not checked

- Overload, priorities, backups, clock faults, full disks, and the truth of the copy counts in status.
- Replies by the deadline. 187 sends got none; they were counted and not judged, because nodes were paused on purpose.
- Scale: the load was 50 to 140 transactions a second on 8 or 12 nodes, with files in memory and the lab's model of power loss.
