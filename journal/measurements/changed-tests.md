# Fault tests that changed since the release

A model-written review, independent of these changes. It covers the tests of commit 0ede9cc that were changed or removed, and a few later ones.
For each: was the old test wrong for the new design, and is the new one as strict?

## The commit log

| Test | Change | Verdict |
|---|---|---|
| `OverwriteTest.*` | Holds the commit log's acknowledgements instead of votes. | As strict. Votes no longer decide. The assertions are the same. |
| `ResendTest.*` | Counts locks, and appends to one member of the commit log. | As strict. Volumes use the same mirror code. |
| `DurabilityTest.ResendsTell*` | A resend keeps saying `TWO_DISK_GROUPS` after the other site has caught up. | A change of behaviour, in the safe direction; the assertion is still exact. `docs/api.md` described the old behaviour, and was corrected. |
| `RequestSizeTest.OrphanInManyVolumes*` | Decisions return before the count. | Stricter: the bound is linear. Volumes can no longer decide among themselves. |
| `C6ResendWaitsForAnAppendedAttempt` | The resend waits instead of finishing the attempt. | Right, for the same reason. It still must apply once. |
| `C6ResendOfAConditional*`, `C6RepeatedVote*`, `C7Record*`, `C8a`, `C8b` | Other messages are held. | As strict. |
| `C7LockAndDecision*` | Lost its count of rejections, so it passed even if the late messages were never handled. | **Strengthened:** requires the three votes. |
| `C3c` | Waits 20 ms before the write that must fail. | Right. A coordinator with the old map may commit with the former owner, and the barrier collects that record. The stale read is still checked. |
| `DestroyedSiteTest` | An early read may succeed, with the latest value only. | As strict: the old value is never accepted. |
| `LastInSyncCopy*`, `ReplayAfterSnapshot*` | Wait for the volume's lazy flush. | Right. Without it the volume lacks the entries that the tests are about. |
| `PlannedMoveTest.NewOwnerWhoseOwnSync*` | Waits for the vote instead of the append. | As strict: the same 1 ms. |
| `ControllerTest.ReturningSite*`, `ReplacementStaysLogOnly*` | Skip commit logs. | Right: logs are not paced. `L15*` checks them. |
| `OwnerScanTest.PageHolds*` (later) | The decision is released after 1 s. | Right. The scan starts before that. |
| `SalvageTest` (later) | Commit logs catch up in some seeds; the lost period may end 100 ms later. | Looser by 100 ms, in the direction that reports more. `L10*` adds the cases that it missed. |
| `test_guided_recovery.py`, `follow_runbooks.py` | A lost volume no longer causes `RECORDS_LOCKED`, and its commit fails as not applied. | Right: nothing is prepared. `LostCommitLogTest` checks the finding, and the counts now include logs. |
| `test_hardware_changes.py` | Includes commit logs. | Stricter. |
| Simulator, convergence | Checked unreleased records instead of undecided attempts, so a leaked lock went unnoticed. A log needed only `copies_per_site` copies. | **Strengthened:** no owner may still ask for a decision, and a log needs two copies a site. |
| Simulator, durability | Checks the record at the reply, and the volumes at the release. A reply that arrived after the release skipped the second check. | **Strengthened:** it is repeated at such a reply. A volume that only checked conditions needs two disk groups, as in the release. |

## Recovery

| Test | Change | Verdict |
|---|---|---|
| `Regression.DamagedLog*`, `RecoveryLeaves*` | Run `declare-lost` first. | Right: a single reopened copy now waits. The expected values are the same. |
| `LastInSyncCopy*`, `DiskBehindItsCheckpoint*` | Run `declare-lost` before the read that must fail. | Stricter: otherwise the wait alone would pass them. |
| `C3b` | Four copies. | Right: with two, no recovery starts. The stale read is still checked. |
| Seeds | An operator declares data lost. Rollbacks may now overlap any disk failure. | Stricter for safety. Liveness is weaker, as `docs/guarantees.md` now says. The operator acts only with every disk up, one surviving group, and data that is really gone. |
| Audit | The same operator, after 10 s of waiting for destroyed disks alone. A refusal needs its header. | The same verdict. |
| `CopyWithGapTest` | Expects the writes after the gap. | Stricter. The old test accepted their loss. |

## Controllers

| Test | Change | Verdict |
|---|---|---|
| `StartPolicyTest` | Resuming needs four members with data, or three trusted logs. | Stricter. |
| `WitnessResumesWhileTheMapRecordsASiteAsDown` | Only etcd restarts, not its controller. | The old test demanded an unsafe resumption, which `RolledBackWitnessDoesNotResumeWithTheFormerWinner` shows. The promise of availability is weaker, and documented. |

## Status, API and admission

| Test | Change | Verdict |
|---|---|---|
| `test_monitoring.py` | Stopped only the controllers, no longer a site too. | **Strengthened:** the site then stops as well, and health must be critical. |
| Browser tests | Rewritten and extended. They lost the checks that a healed disk loses its mark, and that `WINNER_SET` is listed. | **Strengthened:** both are back. |
| `ProxyErrorLeavesTheOutcomeUnknown` | Checks the header. It lost the check of `Retry-After`. | **Strengthened:** that is back. |
| `PartitionedScanTest`, `SnapshotLimitTest` | Scans use the batch class or partitions; reports release their snapshots. | Right: only those have replicated snapshots now. The slot counts are the same. `owner_scan_test.cc` covers the others. |
| `follow_runbooks.py`, refused counters | Full disks cause the refusals instead of a slow link. | As strict: the alert must still fire and clear. |
| `test_disk_space.py` (later) | Disks of 256 instead of 64 MiB. It requires that no disk fills, instead of exactly four large disks. | Looser: a copy may move for balance, so the count was wrong. The size hides that commit logs keep tens of MiB on a disk under uploads. |
| `SiteGapTest` (later) | Cuts the reports first; 300 instead of 350 ms from the cut; more reads. | Not comparable: the detection starts 150 ms earlier, so the bound from the first fault is 450 ms. The stale-read check is stricter. |
| `SheddingTest` (later) | The link got a buffer of 100 ms, and batch writes use 20 keys instead of 200. | The buffer matches the lab's link, but the test needs it: with an unbounded queue, `FullLinkShedsBatchWorkAndNoCounter` evicts members. So it no longer covers a link with deep buffers. |

## Changed in this review

| Test | Change | Reason |
|---|---|---|
| `ChangeFeedTest` (later) | One more transaction after the recovery. | In one seed the position expired after the load had stopped, which the test allows. It then read an empty list of keys, and threw. Nobody else has checked this change. |

## After the full run of 2027-01-08

These had no second review.

- `SalvageTest.KeepsEveryWriteThatAWorkingDiskHolds` no longer combines commit logs that never catch up with volume snapshots that advance. Logs are repaired first (L15), and four stuck logs took a disk's three fetch slots.
- `test_connections_opened_at_once_are_all_answered` lost 2 of 2,000 connections twice, after their handshakes. We first blamed the client, which now writes in the handshake's callback; that did not help.
  The node could take a connection for idle between the end of its handshake and the task that reports it. That is fixed, and the assertion is unchanged.
- `confirm_command` reviews the evidence again, up to five times, if it changed before the confirmation.
- `LargeTagTest` now waits for `DISKS_FILLING` to clear, which is **weaker**. Once a 268 MB disk held 236 MB when the tag was refused at 134 MB, probably the commit logs' copies of photos.
- `write_records` has incompressible padding, which is now the same in each call.

## After 0.2.0

- `test_connections_opened_at_once_are_all_answered` opens its 2,000 connections from 40 processes instead of one. The one process needed 10 s of CPU, and on a
  loaded host it missed the node's documented 10 s handshake timeout: with only the client starved, every connection failed. The count and the assertion are unchanged.

A model that wrote none of these changes reviewed them by reading `d791b1c..20cf67d`, without `tests/known_issues`. It ran only `sim/plant_bugs.py --check`.

| Test | Change | Verdict |
|---|---|---|
| Planted bug `l8_ignore_the_timestamp_of_a_condition` | Its source line changed in `c40a937`, and its pattern did not. | It was weaker. `sim/plant_bugs.py` exits at the mismatch, so a full run plants nothing. CI does not run `--check`. **Restored,** and CI now checks the patterns. |
| History checker (`lab/check/history.cc`) | Drops a conflict that has a version and no value. | It was weaker. `docs/api.md` justifies ignoring the value and the call's start, but a version that was never written now passes too. The audit still checks that version. **Restored:** the version is checked again. |
| `SalvageTest` | Every trim is complete; 30% were partial. | Weaker workload. It ensures the snapshots that the assertions assume, but these tests no longer salvage after a partial trim. **Restored,** except in `UndeliveredRecordTest`, as the reviewer proposed: one of its seeds then has no gap. |
| `ClockSkewTest` (new) | Steps 1 to 4 or 6 clocks instead of 1 to 5, and also by -600 s. | Weaker in one case: five of six clocks is dropped with no recorded reason. Otherwise stricter. **Restored.** |
| `MigrationTest.ServesAtOnceAndReplacesBlobFiles` | Waits for usage below 11 MB instead of asserting it at once. | Weaker timing. The race with a file's removal needs a short wait, but this one allows 120 s. The wait is now at most 2 s. |
| `WallClockTest`, two staleness tests | Scan one keyspace, with the same limits. | Justified: wider scans wait for the map (`docs/api.md`). `StalenessOfTheWholeRangeIgnoresSteps` covers them to 50 ms. |
| Audit `recover_lost_majority`, runbook `LostMajorityTest` | Expect `RECOVERY_WAITING`, declare North lost, and wipe its nodes before they return. | Justified: the documented procedure changed. `ReturningSiteTest` and `CutOffSurvivorTest` cover a return with data, but without load or `declare-lost`. |
| Simulator's epoch invariant | Allows a jump of at least `kMinGenerationGap` in a complete map. | Justified: forced recovery skips epochs. Other updates are checked as before. |
| `RestartTest`, two forced recoveries | Expect a revision gap and the previous hash instead of the same revision. | Justified by the same change; continuity is still asserted. |
| Conflict values in the audit and `lab/workload/answers.cc` | A conflict may lack its value. | Justified by `docs/api.md`. Only scripted tests, such as `FailedCheckTest`, now require the value where it is due. |
| Conflict versions in the same checkers | Every conflict must fail its condition. The audit checks every report, and exempts no resend or concurrent write. | Stricter. |
| Audit `check_durability` | Differing labels need two faults or an outage, not one site failure. | Stricter. |
| Audit load | Short timeouts no longer pause while waiting for health. | Stricter. |
| `MetricsTest`, wrong token | Expects 401 before the faults instead of after them. | Justified: a node with an unconfirmed map answers 503 (`docs/api.md`). |
| `BackupTest`, expired snapshot | Sleeps 62 s instead of 17 s. | Justified: a snapshot lasts 60 s after its last page (`docs/backup.md`). |
| `ContinuousBackupTest`, lost segments | The follower must start a new base instead of exiting; `verify` must name the gap. | Justified by the fix. "does not continue" is now asserted in `RepositoryTest`. |
| `SnapshotLimitTest.AbandonedFirstPagesGiveWayToOtherScans` | Recognizes the eviction by a newer value instead of a refusal. | Justified: the refusal was bug N4. |
| `CorruptionTest.OperatorSalvagesQuarantineThatDidNotFitTwice` | Other manual steps, over an unfinished rebuild. | Justified: they match `docs/disks.md`. Same assertion. |
| `MigrationTest`, format version | Expects 4 instead of 3. | Justified by the documented format. A new test opens version 3. |
| `UndoPlanTest` (new) | A put of the earlier value is listed as changed. `already_reverted` requires that no write of the job is in effect. | Justified by bug B20; the random check is stricter. |
| `StartPolicy.FormerLeaderResumesWithEntriesOfTheCurrentTermOnly` (new) | Removed. | Justified: its rule was reverted, and bug U11 records the cost. |
| `DescriptorLimitTest` | 40 processes open the 2,000 connections after a barrier, instead of one. | As strict: same count and assertion. |
| `RestoreGuardTest` | Rewritten on a model of restores. | Stricter: both cases remain, with more assertions and 1,000 seeds. |
| `LargeTagTest` | Asserts at once that `DISKS_FILLING` is absent, and that no copy moved. | Stricter. |
| `SheddingTest` | The link's buffer is unbounded again. | Stricter. |
| `CommitLogTest`, `CommitLogSpace` | Run with admission control. | Stricter. |
| `L14ForwardedCommitThatWasRefusedIsNotRunAgain` | A second duplicate arrives after 70 s. | Stricter. |
| `AdmissionTest`, three tests | 2 ms per batch request instead of 1; pauses of 700 ms instead of 500; reports must run during compaction debt. | Stricter. |
| Random seeds | Some end with many epochs and a power loss. Failed seeds 348 and 478 are added, and none is removed. | Stricter. |
| Eight other planted bugs | Patterns follow the changed source. | As strict by reading. They match, but were not planted again for this review. |
| Simulated disks and metadata, `SimulatedLink` | New options and map replacement. | As strict: the defaults keep the former behaviour. |
| New tests of controller recovery, repository faults, rollback, eviction and record estimates | Added assertions, or setups that reach the intended state. | As strict or stricter. |
| New tests of skipped rounds and shared ids | The round count went from 2 to 4 and back. Shared ids use unrecorded clients. | As strict: the same values are asserted. |
| `ScrubberTest`, `MutexMonitorTest`, `CellDatabaseTest`, `MapWriterTest`, `NameResolutionTest`, `ReleasedDataTest`, and HTTP, restore, dashboard and TypeScript fixtures | Signatures, shared setup and imports. | As strict. |
| `LostKeyspaceTest` (later; run by another model that did not write it) | Deletes North's `state` files before North returns. | As strict: the assertions are unchanged, and `docs/controllers.md` states this case. The old set-up no longer loses the keyspace: with the files kept, `keyspace add west` answers that it exists, and North alone serves `west/old`. `LostSettingsTest` covers that recovery. |
| `AnswersMatchTheAncestryOfTheRecords` (later; run by the same model) | Accepts `failed_precondition` for another cluster's commit that is over 24 hours old and lacks its outcome in a mutated keyspace. | **Weaker** for availability, and justified by bug B28: `ExpiredOutcomeLooksLikeADiscardedOne` shows the ambiguity. No check of a confirmation or a second execution was relaxed. In 1,000 seeds, 8 refusals need the exemption, each of a resend whose writes are intact and 36 to 106 hours old. It is wider than these need, because it also covers a different request under the id. |

Another model that wrote none of them checked three later changes by reading. All keep their assertions.
`test_controller_disk_space.py` keeps its disk full, and `test_resource_limits.py` runs alone: both are as strict.
`MemberRolledBackToAnEarlierTermStartsInTheCurrentTerm` is narrower: its member no longer restarts during an election.

Models that wrote none of them checked these by reading.

| Test | Change | Verdict |
|---|---|---|
| `LostVolumeTest` | It required a refusal while a commit log failed back, when `unknown` is correct. With that race forced, it failed 6 of 6 runs, and passed 6 of 6 with a wait. | The old test was wrong. At the reviewer's request, it also still commits during the failback. |
| `ServesIfOnlyOneDiskGroupIsMissing` | Split into a waiting case and an evicted group. | Stricter: it required the result of bug P15. |
| `LostKeyspaceTest` | Expects the keyspace to return. | **Weaker:** nothing checks any more that a lost keyspace's successor starts empty. |
| C8e, L12 and `OverwriteTest` | They advance one node's timestamps, because its clock skew has had no effect since E9's fix. The planted bugs showed that. | A single step was weaker, since it counted as a jump. The small steps that replaced it were not reviewed. |

Fixes had hidden three planted bugs from their tests. Each test fails again with its bug.

| Planted bug | Why it was missed | Change |
|---|---|---|
| `let_an_add_overtake_during_a_pin`, `l12_pin_at_the_owner_before_earlier_decisions` | A lead of minutes is a clock jump, so the scan discarded its wrong snapshot. | The lead is 8 ms, on slow timestamps. |
| `l11_let_one_volume_fill_the_log` | Admission control held the writes back. | The test also runs without admission control. |

Models that wrote none of them checked these by reading.

| Test | Change | Verdict |
|---|---|---|
| The three above | | As strict. |
| `StoreModelTest` | Volume ids start at 1 (S23). | As strict. |
| U9's surge script | Replaced by one for the first seconds. | Weaker, so both are kept. |
| The reproductions of C32 and C34 | Copies also accept `failed_precondition`. | Weaker, so both remainders are known issues with expected failures. |

The audit failed once on a superseded sum, whose version the feed lowers by design (C18). It now requires that lower version exactly when a later add supersedes the sum.
A model that wrote neither found that change, and `FeedTokenHoldsEveryVolumeButNoMore` (B47), as strict.

It found `VolumeLargerThanTheFreeSpaceIsExpectedToStayInTheQuarantine` **weaker**: that expected failure also accepted an open that fails for lack of space. The change is undone, so the test fails now and then until the repair is fixed.
