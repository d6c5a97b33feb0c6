# Check of the promises on commit 2ff34ebd

A model wrote this record, the clients and the checker, and none of the product. They extend those of the [check of 4027901](promise-check-4027901.md), whose checks all still run.

**No loss or crash was found, and one wrong answer.** A transaction function that was repeated under its id returned the first commit with the value of the second run.
Another model had found that bug just before. Commit 754a078b fixes it, and nothing is violated with the fix.

## Method

About 40 clients at both sites record every request and reply while lab processes fail. Twelve use the Python library, and the others the JSON API.
Each keyspace starts with 2 volumes and doubles up to four times. Most doublings are requested within 0.15 s before a fault or its end.

| Promise | Check |
|---|---|
| Functions have no phantoms or write skew | They limit the records of a range, fill at most one of two ranges at different sites, serve queues, and read balances under blind adds. What a committed function saw, absent keys included, equals the state just below its version. |
| The nearest copy gives no wrong result | What a function saw that wrote nothing or raised is current, and forms no cycle with real time. A plain read from a copy has a committed version with that version's value. |
| A repeated function commits once | An increment is repeated under its id, and returns its own value or `already_exists`. |
| Shared snapshots, partitions and aggregates | For up to 40 s, each scan and total equals the state at `snapshotVersion`, which covers the earlier acknowledged writes. A key keeps its partition. Another aggregate equals one state during its call. |
| Splits | All other checks run through them. Resends and feed positions date from before several splits. Without faults, no request gets `unavailable` from a node, and no feed expires. No scrub reports a mismatch. |
| Machines | Commits survive the power loss of machines, also during a site outage. A healthy volume's copies are on different machines. |
| Catch-up by differences | A site returns after the log was trimmed, and then serves alone. It fetches 15 to 20 MiB, of about 62 MiB that its copies hold. |
| Bulk loads | Direct commits race with ordinary commits, reads and scans of their keys, under all checks. |
| Imports and restores | The nodes run the tasks, and commands are killed and repeated. The keyspace then equals the file or the backup. A resend of a kept transaction gets its reply, and a reverted one runs once more. |
| Authors | Each change in three feeds has the token and actor of a send that may have committed. Duplicates use another token. |
| The library's retry policy | A call that reports that nothing was applied has no effect, and no resend applies twice. |
| Prefix and monitor tokens | Four tokens make 57 requests each: `load`, status, events, metrics, `audit`, aggregates, range conditions, outcomes, and an admin's snapshot, page and feed tokens. No reply has another key or sum. For 33 of the requests, an admin's reply does. |

Six scenarios join the earlier eight:

| Scenario | Faults |
|---|---|
| `machines` | Three machines of two nodes in each site: power loss, pauses, hung disks, a wipe, blackouts |
| `trimmed-log` | A site is off while 4 MiB of log per disk are trimmed; a node may fail during the catch-up |
| `transfers` | Node, disk, site and link failures and blackouts during imports, backups and restores |
| `lagging-copies` | A round trip of 20 to 100 ms, with delayed, slow, hung and paused nodes, and short cuts |
| `long-snapshots` | The sites are wiped in turn, so that only copies that received a snapshot can serve it |
| `splits-only` | None |

The checker detects all 25 corruptions of a recorded history, in every run. It also found both bugs that were planted in the library:
commits without range conditions (73 reports in one scenario), and exceptions that skip validation after a read from a copy (2 reports).

## Counts

The second build is commit ce868c4f with that fix, before it was committed. Other work kept all 32 CPUs busy throughout. All 14 scenarios take 211 s.

| | 2ff34ebd | With the fix |
|---|---|---|
| Scenario runs | 43 | 20 |
| Fault steps | 397 | 265 |
| Volumes split | 3,861 | 2,022 |
| Committed transactions | 270,142 | 147,430 |
| Of those, sent as bulk loads | 7,985 | 4,552 |
| Functions that wrote, only read, raised | 66,140; 16,583; 16,799 | 37,492; 9,292; 9,607 |
| Of those, finished on a copy's reads | 26,867 | 16,004 |
| Stale records in plain reads from a copy | 233 | 315 |
| Snapshots; read across a split | 1,363; 274 | 815; 163 |
| Aggregates | 7,388 | 5,222 |
| Feed changes | 559,202 | 287,278 |
| Library commits reported as unknown; as not applied | 122; 163 | 74; 94 |
| Restores; interrupted commands | 6; 24 | 10; 31 |
| Repeated functions; wrong values | 12,259; 6,100 | 6,763; 0 |
| Longest service gap | 2.3 s | 1.7 s |

## Other findings

| Finding | Result |
|---|---|
| A split loses the snapshot of a counter's scan with small pages, as a change of the owner does. The manual said that every scan keeps it. | The manual is corrected, and the check now accepts it. |
| The controllers' process logs have the prefixes of tokens and exports. The manual said that no process log has a key. | The manual is corrected, and the check now accepts it. |
| 157 shared snapshots were lost with `aborted`, 106 of them in blackouts. Some were lost when a site failed a few seconds after the other had returned, although status was healthy: a new copy receives a snapshot at least 1 s after it is in sync. | Documented. No snapshot was lost in `long-snapshots`, which waits 5 s. |
| Feed tokens expired 90 times. They are counted and not judged, because some readers pause for up to 20 s while logs are trimmed and sites are rebuilt. | No change was missed without that error. |

Earlier runs, which the table omits, had these errors of the harness:

| Report | Cause | Correction |
|---|---|---|
| A long scan never finished during a site outage | Each page had three attempts, and the failed site's four nodes used them up. | A failed connection is no attempt. |
| The library opened no connection within 1 to 3 s, without a fault | It shared a process with 30 busy threads, on a saturated machine. | It has its own process, and the errors ended. |
| A catch-up fetched 0 MiB | The request for statistics was not repeated after a failure. | It is repeated. |

## Not checked

- The C++, TypeScript and Java libraries, except as the commands use the first.
- Automatic splits, continuous backup, undo, overload, clock faults and full disks.
- Scale: the load was about 100 transactions a second on 8 or 12 nodes, with files in memory and the lab's model of power loss.
