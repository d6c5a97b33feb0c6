# Code audit

Model-written, by a model that wrote none of the audited code. The method was reading, and a failing test for each
suspected fault. It covers the code of 7 January 2027.

Read in full: `src/transaction`, `src/replication`, `src/storage`, and the implementation files of `src/controller/etcd`.
Read in part: `src/node`, `src/controller`, `src/net`, `src/common`, `src/client`, `src/disk`, `src/cluster` and
`src/admission`. Not read: `src/cli`, the resync pacers, member selection, reachability, the TLS stream, the Python and
TypeScript clients, and the dashboard.

## Faults found and fixed

Each test failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| **One request could stop a volume's nodes for good.** Unknown protobuf fields of a `Commit` were copied into the log, which nests a value two levels deeper than the request. With 97 nested groups the request parses and the log entry does not, and `VolumeState::apply` aborts on such an entry, on every copy and after every restart. The test shows the parse failure; the abort was not run. | The one decoder of all requests discards unknown fields. | `UnknownFieldsDoNotReachTheLog` |
| **Resolving an orphan cost messages quadratic in its volumes.** Every participant asked every other: 106,533 queries for 400 volumes. An import batch has up to 500 keys, and becomes an orphan when it waits one second or its coordinator fails. | Only the first participant asks all. The others ask eight, and the first for its decision: 2,527 queries. | `OrphanInManyVolumesIsResolvedWithoutQuadraticTraffic` |
| **A failed condition could become unreportable.** A resend reads the conflicting records again. Once they exceeded 16 MiB together, the reply was `unavailable` every time. | The reply then holds the first conflict only. | `FailedConditionIsReportedAgainAfterItsRecordsOutgrowOneReply` |

The second fix has a cost. While the first participant is unavailable, another can wait on eight unavailable volumes and
not hear that a ninth has refused. Random simulator seeds have few participants, so 1,000 seeds were also run with the
limit at one instead of eight. Both runs of 1,000 seeds passed.

## Assumptions about other software

| Assumption | Checked against | Verdict |
|---|---|---|
| `unavailable` means that nothing was applied. | connect-go, `duplex_http_call.go` | True of the server and the C++ client. connect-go reports a broken connection with the same code, so `docs/api.md` now warns users of generated clients. |
| A compaction filter leaves snapshots intact. | RocksDB, `compaction_filter.h` | It does not, but it drops only outcomes, which no scan reads. |
| A cache-only `Get` never reports a stored key as absent. After a flush, the recovered sequence number covers the flushed writes. | Reasoning about RocksDB 7.8; its source was not opened | No fault found. An empty value counts as a miss, and every batch ends with a header write, which a flush keeps. |
| A synced write and a renamed file survive power loss. | The code's order of calls | Frames use `O_DSYNC` on zero-filled files. Replacement syncs the file, renames it and syncs the directory. A failed sync fails the disk, and recovery reads the log with `O_DIRECT`. |
| An etcd error means that nothing was committed. | The code | Not assumed: every error from etcd is an unknown outcome, and every write is conditional. |

## Changed fault tests

From the history of `tests/`, `sim/`, `lab/drills/` and `lab/check/`.

| Change | Verdict |
|---|---|
| The 8 MiB etcd update retries an unknown outcome (789f257). | **Was weaker; repaired.** The old test was wrong to exclude an election, but the new one also passed if every first attempt timed out. A retry is now allowed only if the Raft term changed. Three runs passed. |
| A dialler with another peer's certificate. | **Strict enough.** The earlier version was never committed, so the two cannot be compared. The hello has no sender field: the listener takes the id from the certificate and returns it, and the dialler closes on the mismatch. The test fails if a message is delivered. |
| The controller's random faults went from 600 seeds to 60 (bcb0dcc). | **Was weaker; restored.** All 600 pass, in 76 s. |
| The workload's overload phase got lower rates, and counts of 20 and 3 instead of 50 (2a12a0d). | **Was weaker; counts restored.** It had also stopped requiring that counters succeed while batches are refused. The lower rates stay: they limit the test's own file descriptors. |
| `GetReplyIsBounded` was deleted with a redundant check (3ee63ea). | **Left the limit untested; replaced** by a simulator test of the remaining check. |
| The simulator destroys a site only from a healthy state, half as often, and pauses other faults until the failover (491a0aa, 2a8fc65). | **Weaker; not repaired.** Waiting is the specified result of the excluded sequences, so the liveness check was wrong for them. But random seeds no longer check their safety either. They should run with the liveness check off. |
| The simulator's status check counts evidence per incarnation (491a0aa). | Slightly weaker: a copy need not be in sync and usable at the same instant. It matches the promise, which is about the latest evidence. |
| The C1 scenario keeps the owner's reports flowing (de4692f). | Stricter: it now asserts that the epoch was not activated. |
| The rolled-back disk loses three syncs instead of all (5564c38). | Stricter. |
| The quarantine test compares contents instead of a file count (2ddac9f). | As strict. |
| The link delay test allows 100 µs less (c788f2a). | Follows the emulator, which now subtracts its own latency. |
| The demo's rate fell from at most 2,000 to 500 a second (007aa2d). | A lighter workload. The demo is no evidence for peak load. |

## Design

- Includes follow the order of the directories. The longest file in `src/`, `lab/` and `sim/` has 411 lines.
- The duplicate search found no repeated logic, only similar lists of constants and fields.
- The recovery evidence rule existed twice, and the copies differed: the planner counted two reopened members of one
  disk group as enough. Both now use `cluster/evidence_tally.h`. `controller/loss_changes.cc` answers a related question,
  whether the data exists at all, and keeps its own logic.
- One unused accessor was removed. The switches that are off by default give their reasons.

## What remains

None of these was reproduced.

- **Memory for reads is bounded per request, not per node.** One `Get` can hold 16 MiB for each of 12 volumes, and
  admission counts requests. Thousands of concurrent reads of 8 MiB records can exhaust a node.
- **An owner executes a resent read again.** A large reply that takes over 300 ms to arrive is sent twice or more.
- Each prepare lists all participants, so a commit to 4,096 volumes builds 64 MiB of lists on the coordinator's event loop.
- Nothing clears etcd's `NOSPACE` alarm or defragments it. Compaction should keep the map far below the 2 GiB quota.
- A log write repeats the last partial 4 KiB block. A device that destroys a block during power loss can take
  acknowledged entries with it, and recovery may take that for a torn tail. The other copies then hold them.
- A scan aborts its node if a large record is listed by one copy and absent from another, which needs diverged copies.
- A disk's error text is a protobuf `string`. If RocksDB ever put invalid UTF-8 in it, the node's report would not parse.
