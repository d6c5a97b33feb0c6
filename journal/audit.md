# Audit of the promises

Model-written. The client, checker and verdicts were written from the requirements, `docs/` and `proto/twinstore/v1`,
without reading the implementation, the lab's workload or its checker. **The verdicts below are for commit 211dfeb.** The 30 local
scenarios were repeated on 2d7dd8c and on fa5a245, and all passed.

```sh
audit/run.py                                  # 15 scenarios at both copy settings; 3.5 minutes on 32 cores
audit/run.py --scenario random --seed 2 3 4   # more overlapping faults; --help lists the scenarios
audit/record.py --help                        # the same load and checks, for any cluster
```

## Method

The client records every attempt over the JSON API: request, reply, node, start and end. Offices that fail over run
blind writes, inserts, deletes, transfers, write-skew attempts, adds and sequence numbers on a few hot keys in all three
keyspaces. Further clients are pinned to each node, so that paused and cut-off nodes receive requests too. Scans run at
all three priorities. A tenth of the answered commits are resent, and half of the refused ones are abandoned.

Every fault scenario ends by trusting status: once it says healthy and failover ready, one site loses power and is
wiped. Unknown outcomes are then resolved, and every key is read from the other site by `Get` and by `Scan`.

Versions only propose an order of writes. The checker tests that order against real time for each record, and looks for
cycles among write, read, anti-dependency and real-time edges. `tests/audit` corrupts a freshly recorded history in 16
ways, and requires the matching violation each time.

## Runs

Labs have 8 nodes, 16 real disks, 12 volumes and a 200 Mb/s link, on a shared machine at a load average of 40 to 225.

| Run | Commit | Passed | Calls | Commits | Longest gap |
|---|---|---|---|---|---|
| The first 12 scenarios | c37367e | 24 of 24 | 249,042 | 68,833 | 4.3 s |
| `random`, seeds 1 to 9 | c37367e | 18 of 18 | 285,637 | 75,728 | 3.1 s |
| All scenarios but `drain` | b148c92 | 28 of 28 | 293,126 | 80,680 | 2.8 s |
| `random`, seeds 10 to 21, 48 offices | b148c92 | 22 of 24; see [errors of the audit](#errors-of-the-audit) | 405,210 | 124,155 | 2.2 s |
| **All scenarios** | **211dfeb** | **30 of 30** | 368,577 | 108,098 | 2.4 s |
| Separate machines, 2 copies per site | c37367e | yes; see finding 1 | 264,364 | 96,395 | 5.5 s |
| Separate machines, 1 copy per site | b148c92 | yes | 321,832 | 125,761 | 4.9 s |

Gaps exclude the intervals in which the documentation allows an outage: a blackout, a cut without the witness, a double
fault, and the overlapping faults of `random`. The client avoids a node for 2 s after an error and waits 5 s for a silent
one, so gaps include its own delay.

The separate machines were seven virtual machines of 2 cores and one for the client, deployed with `twinstore init`: 6
nodes, 12 disks and 85 volumes. A power loss there discards the kernel's unsynced writes, etcd's included. Each run had,
under load: the power loss of one site, its return, the power loss of every machine, a partition between the sites
(86 s and 10 s), and the power loss of North. With 1 copy the read-back used South alone; with 2 it followed North's return.

## Promises

"Held" means no violation in these runs. The name in parentheses is the checker's.

| Promise | Source | Evidence | Verdict |
|---|---|---|---|
| No acknowledged transaction is lost (`no-lost-write`) | requirements | Read-back after each scenario, and after real power loss | Held |
| An acknowledged write is in two sites, or in two disk groups (`durability-label`) | requirements | No `TWO_SITES` while a site was down or the link was cut. Single-site writes survived a destroyed disk group (`site-then-group`) and a blackout | Held |
| No record has two histories; a former owner cannot commit (`single-history`) | requirements | Clients pinned to paused and cut-off nodes (`link`, `sites`, `nodes`) | Held |
| Each record is linearizable (`linearizable`) | requirements | Every read, condition, conflict and scanned record | Held |
| Counter transactions resume within 30 s (`counter-gap`) | requirements | Longest interval without a commit, per volume | Held |
| Reduced redundancy is reported per volume, and status counts only working copies (`honest-status`) | requirements | Status polls against the injected faults, from 4 s after each; three disks and a group in sequence | Held; the documented 400 ms was not measured |
| Status says whether one site could carry the load | admission.md | Read by hand during a link cut | **Not met** on the losing site; finding 2 |
| No silent timeout; a busy reply has `Retry-After` (`explicit-refusal`) | requirements | Every running node replied within 5 s to requests with a 2 s timeout | Held |
| Lower-priority work is refused as busy | requirements | 724 busy replies in the last run, and 6 `deadline_exceeded` | **Mostly met**; finding 3 |
| Counters are admitted first at 170% load, and a rebuild does not disturb them | requirements | `slow-survivor` refused 5 deferrable requests and no counter request per run, but this client cannot saturate a site | Not tested |
| Reports lag by at most 5 minutes, and no more than `stalenessMs` | requirements, api.md | The highest staleness was 2.3 s | Held |
| Both sites serve offices, and any node accepts any request | requirements, api.md | Clients at every node | Held |
| Transactions are atomic and strictly serializable (`serializable`) | guarantees.md | No dependency cycle; commutative adds are checked by their sums only | Held |
| A transaction id takes effect once, and a resend returns the first outcome (`exactly-once`) | api.md | Resends at once and after the last fault, `GetTransaction`, sums and sequence numbers | Held; not for 24 hours |
| Busy and unavailable mean that nothing was applied (`refused-not-applied`) | api.md | 6,951 abandoned transactions in the last run; none was read | Held |
| All pages of a scan are one ordered snapshot (`consistent-scan`) | api.md | Balances total 0 and match the transfer count, with pages from different nodes | Held |
| A stale site serves no old data | guarantees.md | `stale-site` | Held |
| Overlapping faults cost only time, also with one disk group destroyed | guarantees.md | `random` | Held |
| Emptied, corrupted and rolled-back disks, nodes and sites are repaired without an operator | guarantees.md, disks.md | `disks`, `groups`, `nodes`, `sites`, `blackout` | Held |
| Service and node failover continue without the witness, which may return empty | controllers.md | `witness` | Held |
| Volumes that do not wait for recovery still serve | runbooks.md at c37367e | Separate machines | **Not met**; finding 1 |
| A drain keeps the service and the data | failover.md | `drain` | Held |
| Limits on keys, values, operations and ids; roles; error codes | api.md | `limits` | Held |
| 2,000 tx/s, 48 nodes, 30 TB; the detection times | requirements, failover.md | The audit sends about 300 calls a second to a lab | Not tested |
| Clock jumps and drift, full disks, large values under faults, background verification | guarantees.md, disks.md | | Not tested |
| Controller recovery and restart confirmation; backup, import and export; adding and removing hardware; certificates; HTTP limits; snapshot expiry; alerts; client libraries | the other pages | | Not tested |

## Findings

None loses data or returns a wrong record.

1. **One waiting volume blocks records in healthy volumes.** North lost power 20 s after an 86 s partition healed, when
   South had caught up on 84 of 85 volumes. The last volume waited for North, which is the documented double fault. A
   sequence record in volume 19, which had two in-sync copies, could then be neither read nor written until North
   returned over 5 minutes later. The error was that its records "stayed locked", and status showed nothing about it. A
   transaction in flight that also touches the waiting volume keeps its locks. `runbooks.md` now says so; the behaviour is unchanged.
2. **The `SITE ALONE` table is inverted when a node of the losing site answers.** After `fault cut link`, `twinstore status
   --home-site south` shows North up and South down, and then that North cannot carry the counters and South can.
3. **Some batch and report requests get `deadline_exceeded` instead of busy:** 4 to 110 per run, against 724 to 5,673
   busy replies. The reply is explicit and in time, but leaves a batch write's outcome unknown. The audit counts these, and does not fail on them.

## Errors of the audit

- `random` seed 16 tried to wipe a paused node's disks, which the lab refuses. Both runs stopped with faults in force and
  outcomes unresolved, and the checker reported reads of those unresolved writes as anomalies. It now fails such a history as
  `complete` and skips the affected keys; no other violation remained. The scenario now resumes the group first, and seed 16 passes at both settings.
- The first check of the 2-copy run on separate machines reported 25 requests without a reply. All had gone to North while
  it had no power, which the hand-entered fault windows had not marked as silent.
- The gap measurement took quadratic time, which showed only on the long histories.
