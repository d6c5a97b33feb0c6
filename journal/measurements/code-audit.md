# Code audit

Model-written, by a model that wrote none of the audited code. The method was reading, and a failing test for each
suspected fault. It covers the code of 7 January 2027. A [second](#second-review), a [third](#third-review), a [fourth](#fourth-review) and a [fifth review](#fifth-review) cover the later changes.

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

None of these was reproduced. Later commits removed the quadratic lists (5eac9cd) and handle `NOSPACE` (c2ddac8).

- **Memory for reads is bounded per request, not per node.** One `Get` can hold 16 MiB for each of 12 volumes, and
  admission counts requests. Thousands of concurrent reads of 8 MiB records can exhaust a node.
- **An owner executes a resent read again.** A large reply that takes over 300 ms to arrive is sent twice or more.
- Each prepare lists all participants, so a commit to 4,096 volumes builds 64 MiB of lists on the coordinator's event loop.
- Nothing clears etcd's `NOSPACE` alarm or defragments it. Compaction should keep the map far below the 2 GiB quota.
- A log write repeats the last partial 4 KiB block. A device that destroys a block during power loss can take
  acknowledged entries with it, and recovery may take that for a torn tail. The other copies then hold them.
- A scan aborts its node if a large record is listed by one copy and absent from another, which needs diverged copies.
- A disk's error text is a protobuf `string`. If RocksDB ever put invalid UTF-8 in it, the node's report would not parse.

## Second review

Model-written, by another model that wrote none of the reviewed code. It covers the changes from c41fa1a to be9f93e. The fix below is that
model's own, and nobody else has reviewed it. Not read: `src/admission`, `src/cli`, placement, the TLS stream and the handshake queue.

### A damaged block could end a scan without an error

RocksDB 7.8.3 drops an iterator's error if it occurs in the first block of a level's next table. The iterator then omits the rest of
that level, and its status is OK. RocksDB fixed this in 2023 (pull requests 11782 and 11786). With one damaged block, a scan
returned 8,305 of 10,000 cells, and the salvage of a volume reported success. Reports, backups and the snapshots of a rebuild use
the same scan, so they could lack records or hold old ones.

| Option (the first three were not built) | Result |
|---|---|
| Record read errors in our file system layer | It does not see a checksum mismatch. |
| Seek again after each change of table | A seek can cross to the next table too, past hidden keys. |
| Ignore range tombstones, which avoids the faulty path | Alone, it returns the old cells of a volume that was removed and added again. |
| The same, and confirm each key with `Get` once any tombstone is met | Correct, but every snapshot install leaves a tombstone, which would slow all scans of that disk. |
| The same, only if a tombstone overlaps the scanned range (7b345c4) | Chosen. A table property and a list for the memtables name the ranges. |

The cost is in scans of a reused range. Until compaction removes the old cells, a scan reads past them and looks each key up:
the test of this case takes 11 s instead of 2.7 s on the modelled SSD. Other scans were not timed. The first version took a RocksDB snapshot for each scan.
A table was then rewritten after the snapshot's release, which failed `VerificationResumesAfterRestart`, so scans take none.

### Assumptions about other software

Tests named here are in `tests/storage/cell_database_test.cc`, and run against the installed RocksDB. The source of 7.8 itself was not opened.

| Assumption | Checked against | Verdict |
|---|---|---|
| An iterator reports every read error. | RocksDB pull request 11782; `ScanReportsDamageAtStartOfTable`, `CopyReportsDamageAtStartOfTable` | **False; fixed.** |
| A compaction or a `Get` reports damage. | Three tests that damage data, index, filter and tombstone blocks and blobs | Holds. |
| A cache-only `Get` is never stale or wrongly absent. | Issue 8453, pull request 12443, `GetContext::MarkKeyMayExist`; a test with partitioned indexes | Holds. A miss can be OK with an empty value, which `try_read` treats as a miss. |
| Without a WAL, a reopen keeps exactly the flushed batches. | `options.h` (`disableWAL`, `atomic_flush`); a test; `StoreModelTest` | Holds for our one column family. |
| Flushes are ordered. | The change log of 7.8.2 | The known misordering needs more than two memtables, and is fixed in 7.8.2. We use two. |
| `DeleteRange` hides old cells, and not later ones. | Two tests: in the memtable, flushed, compacted under a snapshot, reopened | Holds. |
| A failed `RangeSync` fails the file. | sync_file_range(2); `DiskFile::write_back` | The call returns I/O errors and makes nothing durable. We keep its error for the later `fsync`, so RocksDB's handling does not matter. |
| `O_DSYNC` and `fsync` reach stable storage. | open(2), fsync(2) of man-pages 6.03 | Holds, with the device's cache. A new name also needs the directory's sync, as the first review found it done. |
| An etcd value comparison fails for an absent key, and version 0 means absent. | etcd's `applyCompare` | Holds. |
| `NOSPACE` refuses writes, and allows compaction. | `applierV3Capped`; `SpaceAlarmOfAFormerMemberIsDisarmed` | Holds. |
| A crash during defragmentation is safe. | etcd pull requests 11613 and 14685; Kubernetes pull request 114093 | Holds for 3.4.23: one bug ends at 3.4.4, and the other is in 3.5.0 to 3.5.5. On a full disk etcd crashes instead (issue 18810). |
| etcd allows one learner. | `maxLearners` in its membership package | Holds. |
| etcd reads the revocation list for each accepted connection. | `checkCRL` of a later release; `EtcdRequiresACertificateAndRefusesNodesAndRevokedControllersAsPeers` | Holds. It checks no established connection, and we give it no list for its client port. |
| Connect's error codes map to our HTTP statuses. | connect-go, `connectCodeToHTTP` | All 14 match current releases. The timeout header was not checked against the specification. |

### Changed checks

| Change | Verdict |
|---|---|
| The simulator counts a hung disk as usable until its hang began, not until its last earlier report (80f3551). | More lenient by the time between the two, and true to the promise. A new regression test asserts the copy count directly. |
| The simulator skips an attempt on a dead branch (c0036ae). | As strict: without another durable attempt it still reports a violation. |
| The simulated store runs probes instead of deriving the stall from the hang. | Stricter: the node no longer knows more than a real one. |
| 30% of the simulator's full-disk faults became filling disks (9827062). | A new fault, and 30% fewer full disks per seed. |
| The curl example masked the health (65c2bcb). | **Was weaker; restored.** It accepted any health, and now must print `HEALTH_OK`. |
| The health is polled for 60 s in the command tests (65c2bcb). | Weaker: a briefly wrong health passes. The old check failed on a correct status. |
| Idle batch work was compared with counter priority instead of the calibration (a4d62c6). | **Was weaker; restored.** The change followed misses at 60 to 81%, and cannot show a cost that both priorities pay. Both are judged now. |
| Disk-bound capacity includes the time to finish flushes (7480956). | A lower capacity, so less load is offered. It is the sustainable rate that the drill calls for, but results before and after cannot be compared. |
| Retry storm: two nodes share a CPU, each office has its own address, and 8,000 connections replace 2,000 per thread (bee2b94, 7480956). | The limits are unchanged. The cluster is smaller, and the server can now tell offices apart before the handshake. The drill no longer covers offices behind one address. |
| A resumed rebuild may resend only the writes that North missed (3e0341d). | Stricter. |
| `all-slow` also bounds the service gap and the recovery (c849fa9). | Stricter. |
| With `--correctness-only`, the disk drills judge no delay, alert or "nothing is evicted", and need one success (c849fa9, cff31f0). | Full runs are as strict. These short runs are new, and show only a clean history, the eviction and the repair. |
| The backup test waits 17 s instead of 67 s for a snapshot to expire (1e44c6f). | As strict with `SnapshotExpiresAMinuteAfterTheLastPage`. |
| The capacity runbook fills one node instead of three (211e6ff). | Weaker: it no longer covers a whole full site. |
| The controller's limits for a hung and a slow disk fell to 200 and 700 ms. | Stricter. |
| Two planted bugs also remove the guards that were added since (a8f9d3c). | As strict for the whole bug. They no longer show that the first guard alone is checked. Not run by this review. |
| The audit's checker accepts partitioned scans (295dedb). | As strict: keys are ordered within each partition and unique across all. Its load is heavier. |
| The link model has two directions; two corruption tests account for the reserve file; three planted bugs follow moved code. | As strict. |

### Design and what remains

The duplicate search found no repeated logic in `src/`. Reading found no fault in the partial participant lists, the snapshots that
omit logged cells, the early release of background reads' locks, or the partitioned backup. None of these was reproduced:

- Checkpoints and prepares changed incompatibly under format and protocol version 1. No version has been released, but a cluster of c41fa1a must not be
  upgraded in place: an old node would take a partial participant list for a whole one.
- An import retries without limit or message while a full disk refuses its writes.
- `BlockingClient::scan` and the server each define the 60 s of a snapshot's lease.

## Third review

Model-written, by a model that wrote none of the reviewed code. It covers the changes from fdb316e to 303bc63. The fixes are that model's own, and
nobody else has reviewed them. Not read: `src/cli`, `bench/`, `deploy/` and the changes to documents.

### Faults found and fixed

Each test fails without its fix.

| Fault | Fix | Test |
|---|---|---|
| **A restart of the controllers could fork the map.** The start policy took the longest etcd log for the latest, but a former leader can have a longer log that was never committed. Since 9fabb3b, stalled members with the committed entries yielded to it. With one rolled-back member, it could then be elected. The same comparison let logs of equal length and different terms all resume, and chose the wrong member for a forced recovery. The tests show the policy's decisions; the fork was not run on etcd. | Restarted members are compared by term first. | `StalledMemberDoesNotYieldToALongerLogOfAnEarlierTerm` and the two after it |
| **One unavailable volume could lock ever more records of the others.** An overwrite behind an undecided write keeps its other keys locked, and those took followers too. The limit of 64 holders applied per key. | A volume admits no follower while a decision has waited 1 s for its predecessor. The followers of that first second stay locked, and the runbook says so. | `LocksDoNotKeepSpreadingBehindAnUnavailableVolume` |
| **Log entries, prepares and outcome cells changed their encoding under version 1.** An older disk or peer would have been misread instead of refused. | The disk format and the peer protocol are version 2. No version has been released, so there is no migration. | `DiskOfFormatVersion1IsRefusedAndUnchanged`; none for the peer protocol |

Reading missed a wrong durability in a reply to `GetTransaction`, which another model found (baa9637).

### Suspicions that were not confirmed

| Suspicion | Evidence |
|---|---|
| An overwrite loses its order behind an add or a condition, at a new owner, or with a resend. | Three scripted tests in `tests/sim/overwrite_test.cc` pass. |
| Following breaks with over 12 participants, duplicates, reordering or failovers. | 200 seeds of `WideOverwriteTest` passed, and `make test` keeps 8. All 8 fail when an overwrite is applied before its predecessor. |
| A `string_view` outlives its prepare. | 300 seeds and 60 scripted tests passed under AddressSanitizer and UBSan, at e7160b6. |
| Other protocol faults | 6,000 new seeds passed at 945c813, and 4,000 others at 303bc63. |
| A manual flush hangs when memtables are merged (RocksDB issues 12094 and 13280). | It needs a flush that omits a memtable, and with one column family a flush picks all. On 7.8.3, a flush behind a queued manual or automatic one returned. |
| More than two memtables are flushed out of order. | The known case needs parallel flushes, and each database has one flush thread. This replaces the second review's "We use two". |
| An insert hint is used for a range deletion. | The hint needs 10 bytes of key, and the only `DeleteRange` checks that its start key has at most 9. |
| The cell cache keeps an old value after a concurrent write. | By reading only: a read's result is inserted before the write's own insertion, or never. No test runs it on several threads against a model. |
| Requests in the new admission queue outlive their node, or hold unbounded memory. | By reading: a ticket checks a weak pointer that expires first, and a queued body counts against the server's 512 MiB while its connection is open. |
| An outcome expires early after a clock step; a probed stream stalls; a CSV row is split between blocks. | By reading, and the authors' tests. |

### Changed checks

| Change | Verdict |
|---|---|
| The 8 MiB etcd update may retry without an election, if each failed attempt took 6 s (e09bd90). | **Slightly weaker; accepted.** The old limit was a timed test: etcd's own timeout is correct behaviour on a slow machine. A shorter timeout of ours still fails it, but an update that became slower than 6 s would not. |
| `UnknownFieldsDoNotReachTheLog` became `UnknownFieldsDoNotReachTheController` (695267c). | As strict. A prepare no longer holds any message of the request, and `KeepsItsStoredFormat` fixes its bytes. |
| The pacer's test injects its 3 and 100 ms as disk delay instead of CPU delay (bbecac5). | The same figures for the disk, and a new, lower one for the CPU. It follows an intended change. |
| Failback at two thirds instead of three quarters (b937f03). | As strict: both sides of the new threshold are checked. |
| A site's failure must be detected in 350 ms instead of 700 ms, with three or more nodes (29740db). | Stricter. |
| `DeadSiteWithLateReportsDoesNotWinALinkCut` also runs with two nodes per site; `plant_bugs.py` counts parameterized tests (e09bd90). | Stricter. |
| Three planted bugs follow moved code; seven are new. The simulator's checker decodes the new entries. | As strict. The checker now shares the product's decoder, as it shared its messages. |
| Expiry in `CompactionDropsOnlyExpiredCells` is by timestamp (b5812a9). | Stricter: it tests the boundary. |
| `wait_for_status` requires disks instead of volumes (2d91877). | As strict: a predicate that needs volumes raises an error without them. |
| The runbook script waits for alerts instead of reading metrics. The test's Prometheus scrapes every 3 s instead of 1 s (7681e86). | Stricter than before the alerts. The timeout is still below the shipped 10 s. |
| The audit checks keys with mixed puts and adds by a new rule (b98d796). | Stricter: only new keys use it, and the old load remains. `single_site_unexplained` is a figure, not a check. |
| The benchmark's generator opens at most 32 connections per thread and node (36ca318). | No fault test. Figures before and after it cannot be compared. |
| The drills' counter capacity is measured on more data and includes its compactions (8429a49); the retry storm's normal load follows it (424f04f). | **A lighter load; the limits are unchanged.** The sustained rate is the right meaning of capacity, and the surge and the storm still use the burst rates. But a pass now does not show that the earlier, heavier load passes. |
| The disk-bound outage lasts nine phases instead of two (2c18ace). | Stricter. |
| Idle batch throughput is compared with the calibration in one earlier run, not in the mean of the later ones (f9dafb5). | The same limit on like data, so as strict, but noisier. |
| The audit's `replacement` scenario became `random-controllers` (51ec045). | Broader, but **weaker in one respect**: it kills and pauses, and no longer cuts the witness's power during a site's return. `QuorumReturnsAlthoughTheFirstMemberToResumeWasRemoved` covers the fault that it was written for. The fallback to `confirm-restart` still fails the run. |
| The admission tests follow the new queue: half the CPU delay sheds reports, and a request needs twice the cost to be refused instead of queued. | They follow intended changes. `DefersBatchReadsWhileEarlierOnesAreSlow` went with its rule, so only the limits of 500 cost units and 32 requests now bound slow reads. |
| Snapshot tests share a helper; the import test expects a new message. | As strict. |

### Design and what remains

The duplicate search found no repeated logic among the changes to `src/`.

- `Attempt` now also holds the participant's side of tentative votes, and has about 20 fields. It is the next file to split.
- While a key has a backlog of older overwrites, a read of it waits for all of them. It used to wait for one.
- A scan cannot be resumed from an earlier page for longer than the final lease, once its last page was served.

## Fourth review

Model-written, by a model that wrote none of the reviewed code. It covers the third review's fixes and the changes from 303bc63 to 1e07f7d.
Its own etcd fixes were read by the model that wrote the restart rules. Not read: the audit's new scenarios, the alert rules, and the figures in the documents.

### Faults found and fixed

Each test fails without its fix. The etcd tests show the term or the decision; no fork was run on real members.

| Fault | Fix | Test |
|---|---|---|
| **A resumed quorum could reuse a Raft term.** A, B and E elect E, which logs entries alone. A is rolled back, and all stop. B remembers the term, but its log is not among the latest, so A, C and D resume and elect a second leader of that term. E then restarts on its own data, and Raft takes its entries for the new leader's. Replacing every restarted member had hidden this. | A member resumes in a term above that of every reachable member. | `ResumedMembersDoNotReuseATermThatOnlyAStoppedMemberRemembers` |
| **A restarted log counted as equal to a running member's by index alone.** An image with overwritten entries of the same length could complete a stale quorum during a link cut. | It counts as behind if its last entry is of an earlier term and not known to be committed. | `UncommittedEntriesOfAnEarlierTermDoNotMatchThoseOfARunningMember` |
| **The log reader trusted a new segment.** It could report a snapshot's index instead of the last entry, and lower the term and commit index when it appended a hard state. | It reads back until it has found an entry and a hard state. | `EtcdWalTest` |
| **The SYN filter locked out a health check or one command for up to 2 minutes.** One closed connection ranked the source, and a blocked source's counts did not decay. | Rare sources were exempted (ecf2905). The filter was then removed for another reason (fe7c8e5). | Removed with the filter |

### Assumptions about etcd

Checked against the source of 3.4.23, as Debian ships it.

| Assumption | Verdict |
|---|---|
| A heartbeat commits `min(Match, committed)` without comparing terms. | Holds (`sendHeartbeat`, `handleHeartbeat`). |
| A member refuses messages of an earlier term, and a stored vote prevents a second one. | Holds (`Step`). |
| Each log segment repeats the hard state. | **False after a restart:** `cut` repeats only a state that the same process has saved. Fixed above. |
| The commit index on disk is current. | It can lag, because `Save` does not sync for it alone. Every use of it errs towards a replacement or a wait. |

### Suspicions that were not confirmed

| Suspicion | Evidence |
|---|---|
| A restart under a live quorum loses an entry, a vote or a membership change. | By reading: the barrier follows the status of the same attempt, and a grant is void once the member has started. |
| Probes for prepares, the split of `Attempt` or the earlier start of a new owner change an outcome. | By reading. 1,500 new seeds passed near 2ed407f, and 3,000 others at 1e07f7d. |
| Crossing dials leave a lane without a connection. | By reading each order of the two hellos: the lower id's dial is always answered, and an unanswered one times out. |
| A client reports "nothing applied" after a resend, or a second run of a transaction helper commits twice. | By reading all three clients. An error of a second run speaks only for that run, as `docs/clients.md` says. |

### Changed checks

| Change | Verdict |
|---|---|
| Killed and hung etcd members must keep their identity instead of being replaced (5bffb3e). | Follows an intended change. Stricter: damaged and rolled-back members must get a new identity, and the site-loss and link-cut tests run both paths. |
| `MirrorStreamTest` became `ResendTest`, with a remote coordinator (4d8e4dc). | As strict, with three more cases. |
| A changed request under a used id must get `already_exists`; the helper's unit test now has a mutation (3ef8e32). | As strict. The tests of a second run cover a round without mutations. |
| The pacer's larger pause is tested across the link only (33af998). | **Narrower, as the behaviour is.** Within a site, resynchronization no longer yields further while batch work is refused. |
| The compaction debt is a fraction; a resync target's debt does not defer batch work (3c2e511, 457cf97). | Follows intended changes. The threshold of one half is still tested. |
| `SourceStaysRankedWhileItsConnectionsWait` checks every round, and the source connects in each (359df37). | Stricter for a waiting source. One that has gone quiet may become light again, as intended. |
| Failback at three quarters again (4833c89). | As strict. The threshold was chosen twice on the figures of the drill that judges it. |
| The controller runbook waits for the killed node's report to expire (aaec869). | As strict: it removes a race, and the assertion and timeout remain. |
| The SYN filter's tests were deleted (fe7c8e5). | With the filter. |
| Four planted bugs follow moved code (59404f1). | As strict. Not run by this review. |
| The audit measures gaps with an added writer of new records for each volume (fc9f043). | **More lenient; accepted.** The limit is unchanged, and it shows when a volume serves again. It no longer bounds how long contended keys stay locked. Gaps before and after cannot be compared. |
| The audit accepts an add's type error as a refusal, and checks lookups during the run (b920863). | Stricter overall: the error must have applied nothing, and a lookup now acknowledges a commit. The backup check moved unchanged. |
| The audit counts `MAP_CONFLICT` and a library's failed assertion as failures. | Stricter. |
| The benchmark pins event loops in two cases, and runs seven nodes per site with four copies (0b06b40, 1e07f7d). | No fault test. Those figures need an option that is off by default, and cannot be compared with earlier ones. |

### Design and what remains

The duplicate search found only similar declarations. None of the following was run on real members.

- **Three resumed members do not tolerate every single rollback.** If two of them missed the latest revisions and the third is rolled back, those revisions are lost, and nodes
  refuse the map. `docs/controllers.md` claimed otherwise and now says so. Closing it would need a confirmation whenever only three members hold data.
- Two restarted members with the same longer, uncommitted log count as not behind a running one. With one of them rolled back, a stalled resumption and an asymmetric partition, they could elect a stale leader.
- The index of the membership's last enlargement is lost if the added member never receives its grant. It matters only for an image made during the regrowth after a forced recovery.
- A client that connects for each request, such as a health check, is still ranked with the storm's sources, and may wait out the 3 s.
- `start_policy.cc` now holds many interacting rules, and only scripted cases test them. A model checker or a simulator of etcd's members is the next step.

## Fifth review

Model-written, by a model that wrote none of the reviewed code. It covers the changes from 0ede9cc to 0.2.0. The method was reading; nothing was run under a
thread sanitizer or with real power loss. The commit protocol has [its own review](commit-log-review.md).

Read in full: the value files and their reclamation, export and ingestion, the migration, the outcome filter, the disk log, `src/backup`, the change feed's server and
coordinator, restores and their guard, token scopes, the scan coordinator, and the repair path with its bulk thread. Read as a diff: the etcd supervisor and the replica.
Not read: request admission, the controller's planners, status, the HTTP server, `src/cli`, the client libraries and the dashboard.

### Faults found and fixed

| Fault | Fix | Test |
|---|---|---|
| **An undo gave a wrong answer after a restore.** A job is undone, and a restore returns to a moment before the undo. A second undo reported `already_reverted` and exited with 0, although the job's values were back. | A restore's write cancels earlier undos of the record, which is then `changed`. | `test_undo_lists_the_writes_that_a_restore_brought_back`; it failed before |
| **A base could omit a keyspace.** Its keyspaces came from `GetRoutes`, which a node answers from its own map. If that node had missed a new keyspace while another served the feed, the keyspace's earlier records were in neither the base nor the later changes. | A base is planned only if it has as many volumes as the feed's token. | `BasePlanTest`; the scenario was not run on a cluster |
| **Retention could delete the only restorable base.** A base is restorable only once the feed has reached its version. If the feed expired just before, that base still replaced the older ones. | Retention counts back from the newest restorable moment. | None of its own; the existing expiry tests pass |
| **A stalled S3 transfer ended `backup follow`.** Amazon S3 reports it as `RequestTimeout` with status 400 (aws-sdk-go pull request 411). | It is retried, and so is status 408. | `S3RetryTest`; it failed before |
| **A resend after a restore could get a false `already_exists`,** when the guard's lookup of the earlier outcome was refused. | The reply is that refusal, which clients retry. | `RestoreGuardTest` |
| **A page token selected an idle scan cursor by an unkeyed hash of its range.** With a colliding range and another scan's ids, a token with prefixes could have continued that scan. | The range itself is compared. | None; no collision was constructed |

### Assumptions checked

| Assumption | Verdict |
|---|---|
| No hole is punched under a read, a snapshot, an export or a verification. | Holds. Each takes a pin before it reads a reference, and the reclaimer waits for all pins from before its search ended. A reference in the cell cache is erased under the write mutex, which the reclaimer takes in between. |
| No crash returns to a state that refers to a hole. | Holds. A flush separates the search from the punch. After a damaged MANIFEST the value's checksum fails, and the volume is not copied. |
| A value is durable before its reference. | Holds. The file and, if it is new, its directory are synced before the write or the ingestion. |
| A copy cannot skip a key range. | Holds. A replica has one fetcher, its header advances only to durable keys, and a restart deletes everything from its start key on. |
| The outcome filter never reports a stored outcome as absent. | Holds. It is kept only in memory and matches everything until it is built. Ingestion and removal discard it, also during a rebuild. Restored outcomes are ordinary writes, and the migration adds no key. |
| Ingestion beside unflushed writes keeps level 0 of RocksDB 7.8 in order. | Holds for leveled compaction, by pull requests 5958, 10922 and 12257; the source of 7.8 was not reread. Do not call `CompactFiles` with output level 0, and do not change the compaction style. |
| A zero GCM nonce is safe. | Holds. Each object's key is derived from 128 bits of `RAND_bytes`, the repository's id and the object's name. |
| A lazy sync acknowledges nothing early. | Holds. A callback is in the last group of its records, and runs after that frame's sync. |
| The bulk thread shares no unguarded state. | Holds. It shares three atomics per sender and the locked host cache, and stops before the node is destroyed. |

### Design

The includes between the directories of `src` have no cycle. A search for functions and peer fields without a user found none that is new, except the fields that only format 2 wrote.
The change server and the scan planner each repeated a keyspace lookup, and now use the shared one.

### What remains

- `CellDatabase` (530 lines) serves reads and writes, and also holds the RocksDB calls of ingestion, reclamation and migration. It should be split.
- One long snapshot, such as a base's, delays the reclamation of all value files of its disks.
- An undo recognizes a restore by its transaction ids. After a manual put of the job's value it still reports `already_reverted`.
- Two undos that run at once with different batches can subtract an add twice.
- A killed writer leaves a `.tmp` file in a backup directory, which nothing removes.
