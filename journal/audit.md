# Audit of the promises

Model-written. The client, checker and verdicts were written from the requirements, `docs/` and `proto/twinstore/v1`,
without reading the implementation, the lab's workload or its checker. **The verdicts are for commit be9f93e.** No run
lost an acknowledged write or returned a wrong record. One of the two runs on separate machines failed, on a wrong
`stalenessMs` ([finding 1](#findings)).

```sh
audit/run.py                                  # 24 scenarios at both copy settings; each takes about a minute
audit/run.py --scenario random --seed 2 3 4   # more overlapping faults; --help lists the scenarios
audit/record.py --help                        # the same load and checks, for any cluster
```

## Method

The client records every attempt over the JSON API: request, reply, node, start and end. Offices that fail over run
blind writes, inserts, deletes, transfers, write-skew attempts, adds and sequence numbers on a few hot keys in all three
keyspaces. Further clients are pinned to each node, so that paused and cut-off nodes receive requests too. Others commit
and validate *wide* transactions of 30 keys, most of which write more than 12 volumes. Scans run at all three priorities,
some in partitions. A tenth of the answered commits are resent, and half of the refused ones are abandoned.

Every fault scenario ends by trusting status: once it says healthy and failover ready, one site loses power and is
wiped. Unknown outcomes are then resolved, and every key is read from the other site by `Get` and by `Scan`.

Versions only propose an order of writes. The checker tests that order against real time for each record, and looks for
cycles among write, read, anti-dependency and real-time edges. `tests/audit` corrupts a freshly recorded history in 17
ways, and requires the matching violation each time.

## Runs

Each ran once on be9f93e. Labs have 8 nodes, 16 real disks, 24 volumes and a 200 Mb/s link. Two at a time shared an
8-vCPU AMD EPYC virtual machine; one of the four machines lost up to 40% of its CPU to other tenants.

| Run | Passed | Calls | Commits | Wide commits | Wide, with an unknown outcome | Longest gap |
|---|---|---|---|---|---|---|
| All scenarios | 48 of 48 | 650,916 | 181,485 | 13,131 | 447 | 4.6 s |
| `random`, seeds 2 to 9, 48 offices | 16 of 16 | 419,669 | 132,939 | 4,687 | 211 | 1.6 s |
| Separate machines, 1 copy per site | yes | 132,202 | 43,855 | 2,642 | 26 | 4.7 s |
| Separate machines, 2 copies per site | **no**; finding 1 | 112,263 | 35,804 | 2,403 | 28 | 7.4 s |

Gaps exclude the intervals in which the documentation allows an outage: a blackout, a lost controller quorum, a site
failure during a member's replacement, a double fault, full disks, and the overlapping faults of `random`. The client avoids
a node for 2 s after an error and waits 5 s for a silent one, so gaps include its own delay.

The separate machines were six virtual machines of 2 cores, one for the witness and one for the client. They ran both
clusters at once, each deployed with `twinstore init`: 6 nodes, 12 disks and 85 volumes. A power loss there discards the
kernel's unsynced writes, etcd's included. The steps, all under load and each followed by a wait for a healthy status:

1. Power loss of a machine with a node and a controller; of one machine in each site; of the witness and then a South machine.
2. One wall clock in each site jumps, by +600 s and -600 s. North loses power and returns, and the clocks jump back.
3. Another program fills one node's file system for 12 s, and both its disks fail for lack of space.
4. A partition between the sites for 12 s.
5. Every process is stopped at one instant, and every machine loses power.
6. South loses power, and again 1 s after its restart.
7. North loses power for good. The read-back uses South alone.

## Promises

"Held" means no violation in these runs. The name in parentheses is the checker's.

| Promise | Source | Evidence | Verdict |
|---|---|---|---|
| No acknowledged transaction is lost (`no-lost-write`) | requirements | Read-back after each scenario, and after real power loss | Held |
| An acknowledged write is in two sites, or in two disk groups (`durability-label`) | requirements | No `TWO_SITES` while a site was down or the link was cut. Single-site writes survived a destroyed disk group (`site-then-group`) and a blackout | Held; see finding 4 |
| No record has two histories; a former owner cannot commit (`single-history`) | requirements | Clients pinned to paused, cut-off and revoked nodes | Held |
| Each record is linearizable (`linearizable`) | requirements | Every read, condition, conflict and scanned record, also across wall clock jumps | Held |
| Counter transactions resume within 30 s (`counter-gap`) | requirements | Longest interval without a commit, per volume | Held |
| Reduced redundancy is reported per volume, and status counts only working copies (`honest-status`) | requirements | Status polls against the injected faults, from 4 s after each; three disks and a group in sequence | Held; the documented 400 ms was not measured |
| No silent timeout; a busy reply has `Retry-After` (`explicit-refusal`) | requirements | Every running node replied within 5 s to requests with a 2 s timeout | Held |
| Lower-priority work is refused as busy | requirements | 5,156 busy replies, and 55 `deadline_exceeded` | **Mostly met**; finding 3 |
| Reports lag by at most 5 minutes, and no more than `stalenessMs` | requirements, api.md | No scan was older than it said. The highest figure was 2.0 s in labs, and 601 s after a clock jump | **Not met** as reported; finding 1 |
| Both sites serve offices, and any node accepts any request | requirements, api.md | Clients at every node | Held |
| Transactions are atomic and strictly serializable (`serializable`) | guarantees.md | No dependency cycle; commutative adds are checked by their sums only | Held |
| The same beyond 12 volumes, when the coordinator is lost | architecture.md | Wide transactions in every run; `wide` fails nodes singly and in pairs | Held |
| A transaction id takes effect once, and a resend returns the first outcome (`exactly-once`) | api.md | Resends at once and after the last fault, `GetTransaction`, sums and sequence numbers | Held; not for 24 hours |
| Busy and unavailable mean that nothing was applied (`refused-not-applied`) | api.md | 21,863 abandoned transactions; none was read | Held |
| All pages and partitions of a scan are one snapshot; partitions are ordered and disjoint (`consistent-scan`) | api.md | 30,053 scans, 1,926 of them partitioned. Balances total 0 and match the transfer count | Held |
| Scans are refused only at the limit of open snapshots, with a reserve for counters | architecture.md | `scans`. No counter scan met the limit in any run | Held for counters; finding 2 |
| A parallel backup is one snapshot, and restores into other volume counts | backup.md | `backup`: backups run across a site's power loss; the slowest is restored and compared with the history | Held; a few MB, and no resumed backup |
| A stale site serves no old data | guarantees.md | `stale-site` | Held |
| Overlapping faults cost only time, also with one disk group destroyed | guarantees.md | `random` | Held |
| Emptied, corrupted and rolled-back disks, nodes and sites are repaired without an operator | guarantees.md, disks.md | `disks`, `groups`, `nodes`, `sites`, `blackout` | Held |
| A site that is interrupted while it rejoins loses nothing | failover.md | `rejoin`, and step 6 | Held; the pace was not measured |
| Full disks refuse puts by name, serve reads and deletions, and lose nothing | disks.md | `full-disks`, with 512 KiB values and a capacity of 64 MiB; step 3 | Held; freeing space by deletion was not tested |
| Service and node failover continue without the witness, which may return empty | controllers.md | `witness`, and step 1 | Held |
| Emptied controllers are replaced, also if a site fails meanwhile | controllers.md | `controllers` | Held; one timing per run |
| `controller recover` restores service without a site and the witness, which can then return | controllers.md | `lost-majority` | Held |
| A revoked node leaves service, and returns with its new certificate | deployment.md | `revocation` | Held; not for controllers or clients' lists |
| Drain, suspension and disk replacement keep the service and the data | maintenance.md | `drain`, `maintenance` | Held |
| Records that wait for an unavailable volume are reported | runbooks.md | `RECORDS_LOCKED` in 17 status replies on separate machines, with 1 copy | Seen; the checker does not require it |
| Limits on keys, values, operations and ids; roles; error codes | api.md | `limits` | Held |
| Counters are admitted first at 170% load, and a rebuild does not disturb them | requirements | `slow-survivor` refused only deferrable requests, but this client cannot saturate a site | Not tested |
| 2,000 tx/s, 48 nodes, 30 TB; the detection times | requirements, failover.md | The audit sends 200 to 500 calls a second to a cluster | Not tested |
| Unreadable sectors, clock drift, background verification | disks.md, guarantees.md | `twinstore-lab fault` has no action for the first two | Not tested |
| Restart confirmation; guided recovery; import; adding and removing hardware; certificate renewal; HTTP limits; snapshot expiry; alerts; client libraries | the other pages | | Not tested |

## Findings

Open on be9f93e:

1. **`stalenessMs` includes a forward jump of the answering node's wall clock.** Two scans reported 600 and 601 s, just as that
   node's clock advanced by 600 s. Both held writes acknowledged less than 1 s before they began, so only the figure is wrong. A
   rehearsal on e344598 had four such scans, within 1.3 s. guarantees.md lets wall clocks jump, so the check stays.
2. **Batch and report scans can meet the snapshot limit after faults:** 174 and 100 refusals on separate machines, and 164 in one
   of the 64 labs. The client abandons a scan after an error, which keeps its snapshot for 60 s; whether that explains all of them is not known.
3. **Some batch and report requests get `deadline_exceeded` instead of busy,** at most 7 in a run. The reply is explicit and in
   time, but leaves a batch write's outcome unknown. The audit counts these, and does not fail on them.
4. **A few commits say `TWO_DISK_GROUPS` while both sites are up:** 11 with one copy, each during the failure of a node or disk, and 3 with
   two copies, after the blackout. api.md calls the label a lower bound. A client cannot tell whether these writes had reached both sites.

Found by the audit and since changed:

| Commit | Finding | Change |
|---|---|---|
| 651899c | A partitioned scan kept its snapshot after its last page, so 128 completed batch scans made counter scans fail. | 99f200e releases it, and reserves snapshots for counters. |
| 651899c | After a site returned, every scan was refused for 13 to 17 s, and for about 100 s on separate machines. The first guess, that refused scans leaked snapshots, did not explain it: with 99f200e, 200 completed scans during the outage still caused it. | fe25f81: a copy that catches up holds no lease on the snapshots that it replays. Scenario `scans` failed before it, and passes. |
| 211dfeb | A transaction that touched a waiting volume kept records of healthy volumes locked for 5 minutes, and status showed nothing. | The locks remain, and status reports `RECORDS_LOCKED`. |
| 211dfeb | The `SITE ALONE` table was inverted when a node of the losing site answered during a link cut. | Status omits the table then; checked by hand. |

## Errors of the audit

- Until 295dedb the labs had 12 volumes and the load wrote at most 4 keys at once, so no audit reached the protocol for wider transactions.
- `random` seed 16 once tried to wipe a paused node's disks, which the lab refuses, and the checker reported reads of the unresolved writes as
  anomalies. It now fails such a history as `complete`, and the scenario resumes the group first.
- The first rehearsal on separate machines reported 115 requests without a reply, 56 and 59 in its two clusters. All had begun within 2 s of a power loss, which
  closes no connection. The fault windows of later runs mark those machines as silent for the 2 s around it.
- The gap measurement took quadratic time, which showed only on the long histories.
