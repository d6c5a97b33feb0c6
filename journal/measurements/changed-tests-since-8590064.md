# Review of changed tests, 85900648 to f805e715

Model-written, by a model that wrote none of the changes. It read the diffs and ran nothing.
Not read: `lab/workload`, the changed patches in `sim/planted_bugs.toml`, and a few small hunks of headers and fixtures.

Nine changes weakened a test. Another model made and ran the repairs, and wrote the last column. They showed no loss of data and no wrong answer to a request.

## Weakened

| # | Where | What was lost | Proposed repair | What was done |
|---|---|---|---|---|
| 1 | S8: `overwrites_fill_disks.py`, deleted | It required no refusal at 59% live data. Its replacement requires refusals. The bug's record says "Fixed", but also that such overwrites "are still refused", and that the script had passed before at times. | Restore it unchanged in `tests/regression/`. List the remaining refusals in `docs/known-issues.md`, and write "Partly fixed". | Restored unchanged in `tests/known_issues/`, to be run by hand, since it takes 90 s. It passed 3 of 3 runs. S8 is listed again, as partly fixed; no script shows what remains. |
| 2 | `tests/sim/overload_test.cc:90,112` | 17e54028 lowered the goodput of two cases from 0.9 to 0.7; they reach 84% and 77%. The slow-node case, with 35 timeouts in 2,100, is not committed, so F4 has no test. Storms on CPUs run only at 2x. The docs report all three. | Require 0.9. Make the two cases, the slow node and the CPU storms at 5x `IsExpectedTo` tests of U9 and F4 while they fail. | `SurgeTest` requires 0.9. Five `IsExpectedTo` cases: one CPU at 5x (84%) and in a storm at 2x (77%), and all CPUs in a storm at 5x (83%), each still required to reach 0.7; one CPU in a storm at 5x, which reaches only **20%** and is required to reach 0.15; the slow node, with 36 timeouts in 2,133 and one failure after the surge. |
| 3 | `tests/sim/single_domain_test.cc:465`, `last_domain_write_test.cc:26` | The last disk's node now restarts, which disables recovery from memory (L18). No directed test combines L17 with a failed disk whose node keeps running. | Run `SingleDomainLoadTest` and the callers of `replace_last_disk` without the restart too, with the history and feed checks. | All run with and without the restart, and pass. |
| 4 | `tests/sim/commit_log_test.h:23`; `single_domain_test.cc:19`; `forced_recovery_test.cc:512`; `overwrite_test.cc:10`; `transaction_counterexample_test.cc:11` | Partners are the default for counters' commits with a remote owner. `PartnerCommit` has no site loss, one-site durability label, salvage or last copy, so only random faults can reach these with a partner. `SingleDomainLoadTest` selects no log. | Run that test with both limits. Add partner cases of `D1ReplySaysTwoDiskGroups…`, `L10TwoSiteRecordSurvives…`, `C6ResendWaits…` and `L17ReturningDisksDiscard…`, with faults on the partner's log. | `SingleDomainLoadTest` runs with both limits. `partner_durability_test.cc` has 12 cases, each of which requires that a partner was used. All pass. They catch `d1_ignore_commits_in_one_site`, `l10_release_to_one_site` and `l10_apply_records_after_the_gap`. The first version of the L10 case wrote two volumes, and missed the second of those. No planted bug was tried on the C6 and L17 cases. |
| 5 | S35, S34: `uploads_fail_full_disks.py`, `returning_site_fills_disks.py`, deleted | `SpaceReservationTest` has staging off, and the mixed load's uploads have at most 1.5 MB instead of 16 times 8 MB. No test replaces S34's check that a returning site refuses no put during scans. Both scripts passed before their deletion, according to the journal. | Restore both unchanged in `tests/regression/`. | Restored unchanged. Each passed 3 of 3 runs. S35's is in `tests/regression/`. S34's takes 69 to 89 s, and is run by hand from `tests/known_issues/`. |
| 6 | `tests/supervisor/supervisor_test.cc:101` | `RolledBackWitnessDoesNotResumeWithTheFormerWinner` no longer records a winner. It would miss a rule that trusts the winner. | Restore the former test in `tests/etcd/restart_test.cc`. | Restored unchanged; it passes. The model's case is renamed to what it tests. |
| 7 | `tests/sim/rebuild_space_test.cc:177` | `LogWithoutRoomStopsOnlyItsOwnVolume` accepts any number of failures of any kind, if each next put commits. | Require `error().is_disk_full` for each failure, and at most one failure without the finding. | Done, and the error must name the full log. It passes. |
| 8 | `tests/storage/table_tail_damage_test.cc:53`, `migration_test.cc` | S39's large properties block and the sizes of format 2's volumes have no test. An upgraded disk still has both until its migration ends. | Flip the tail of an old table with 200 range tombstones. Port `BlobsCountOnlyForTheirOwnVolumes`. | Both are in `OldCellsTest`, and each found a change. Old tables' file checksums are no longer verified, so a flip in the footer's padding goes unreported; the test allows only that, and requires the right value then. A volume's size omits the blobs that are not yet migrated: an `IsExpectedTo` test, listed under U6. |
| 9 | `sim/disk.cc:85` | Ending serial reads before the final checks is justified. But the end of any other fault of that disk, and `destroy_site`, end them too. | Clear `read_service_time` only in `Scenario::heal_cluster`. | Done. The comment at `salvage_test.cc:347` is corrected. |

## Accepted

| Change | Verdict | Reason |
|---|---|---|
| `kLimitsWithoutStaging` | As strict | Smaller values still fill commit logs. `StagedValueTest` and `SlowLinkValueTest` cover the default. |
| `AbortedAddTest` without a partner | As strict | Its fault needs locks that cross the link. |
| Room announced on request | As strict | The older tests keep the guard that disks with ample room use. Only the mixed load combines reservations with a rebuild. |
| `require_valid_history`, 400 keys a call | Justified | Every key is read and checked. Each call has its own timeout. |
| `SurgeTest` instead of the test at 2x | Justified, except for 2 | A refusal costs half as much, but there are five bottlenecks, storms and a history check. |
| Salvage tests | Justified | A commit log's snapshot now ends with its state. Refused fetches let the snapshot seeds run with stale logs too. The comment at `salvage_test.cc:347` is outdated. |
| The three L17 tests with a restart | As strict | The restart keeps their precondition; see 3. |
| L13 and `commit_log_blocks_failover.py` | Justified | `LogExclusion`, `RetainedLogTest` and a regression script replace them. U14 lists the rest. |
| Scripts of S28, S38 and D14 | Justified | `VolumeFilesTest`, `LookupCostTest` and `ReadBacklogTest` test the causes. S28 stays listed. D14's load is now only a benchmark. |
| Other removed storage tests | Justified | The shared database, its copying repair and automatic compactions are gone. Tests of volume and outcome files replace them. |
| Five other etcd restart tests | Justified | They moved to a model of etcd with the same faults. API tests still confirm a restart with real etcd. |
| Event loop order | Justified | The order changed by design. It is still exact, and a new test bounds the delay. |
| `may_meet_other_outcome_key` | Stricter | The excuse now needs another effective key and a possible execution. |
| `audit_shared_ids.py` and two self-tests | Stricter | A refused request excuses nothing. Each self-test requires a violation. |
| Admission tests, N14, `DelayedAttachmentTest`, `SlowOwnerScanTest`, U6's script, drills | As strict, or justified | They follow changed designs or keep their preconditions. |

## Read later, by the model that made the repairs

| Change | Verdict | Reason |
|---|---|---|
| `LostCommitLogTest` | Justified | The restarts keep its precondition, a log with no copy in memory. Volumes that exclude the log can now fail over, and the test requires the exact count for each volume. |
| `sim/controller_operator.cc` waits 10 s after an unknown outcome | Justified | Such a pin may take effect after the final unpin. The timeout and the final health check are unchanged. The 10 s are assumed, not derived; too short a wait fails a seed, and hides nothing. |

## Documents

The README calls nothing fixed. `docs/known-issues.md` omits the rest of S8, and says that scripts or tests show its issues, which is not so for F4. Both are corrected.

A second model then read the later changes, without running them, and accepted all: the repair of row 8, 41280bf, 114a256, the wait in `fault_test.cc` of 1a3e65c, and the generator's queue of arrivals.
It noted that service gaps use call times, so a saturated generator can understate one by its wait in that queue.
