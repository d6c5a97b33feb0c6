# Tests that changed since e47858ed

Model-written. A model that wrote none of the changes read the diffs of `tests/` and `sim/` up to 2c34b1ab, and ran nothing. `lab/` and `audit/` did not change. Files that only gained cases or fixture methods are not listed.

| Test | Verdict | Why |
|---|---|---|
| `TransferWindowTest.*`, replaced by `CongestionWindowTest.*` | Weaker on the queue, stricter otherwise | One round trip of 100 ms had to halve the window. The new cases allow a queue of 100 ms, and of 200 ms while senders start; the manual's bound rose from 25 to 200 ms too. The cases of a busy loop check only `subtract_loop_delay`, not the window. Utilization, a longer route and a fall of the capacity are new. |
| `FetchSchedulerTest.YieldingKeepsLastCopies*`, replaced by `FetchShareTest` and `LastCopiesAndSaferVolumes*` | Weaker, as designed | Last copies never yielded, and other repairs kept one fetch per path. The minimum shares are now [1/4 and 1/16 of a fetch](../decisions/repair-yielding.md). The test reads them from the product's constants; only `RepairPriorityTest` bounds the duration. |
| `long_cut_expires_feed_token.py`, deleted | Weaker | `ApiServiceTest.FeedTokenWithAVolume*` checks the rule with a fake controller. It does not cut off nodes of a running cluster. |
| `slow_reports_take_counter_memory.py`, deleted | Weaker | `MemoryBudgetTest` checks only the budget's thresholds, not a counter's large read beside slow downloads. |
| `SegmentCompactionTest` | Slightly weaker | The limit of 4 MB grows by the excess of the largest segment, without a bound. An overgrown segment that is never compacted passes. |
| `LogRetentionTest.ReleasedRecords*` | Slightly weaker | After 2 s it adds up to 1,200 entries of another volume, so a log that is trimmed only by later writes passes. A missing checkpoint still fails it. |
| `damaged_log_reforks_split_child.py` | Slightly weaker | Its author saw the bug on 0.3.0 in 5 of 6 runs, against 4 of 4. The wait accepts the fork of any child between a parent's flushes, not only that of its own. The checks are unchanged. |
| `rebuild_keeps_only_intact_value.py` | Slightly weaker setup | The shared `find_value` also searches the log's value files, so the script no longer waits for each copy's checkpoint. It still fails unless a rebuild finds the damage. |
| `ResynchronizationTest.TrimmedLogCosts*`, `C15*` | As strict; `C15*` slightly weaker | Their fixture lost its random collisions after they had failed the first test, whose limit fell from 60 to 40 KB in return. `C15*` keeps its limit, and its own three differing cells. Other simulations keep the collisions. |
| `value_in_syncing_log_is_reported_lost.py`, `latency_rise_fails_large_reads.py` | Stricter | Both moved to `tests/regression/` with the same checks, and must now pass. The first repeats `disk declare-lost` for up to 60 s instead of once, which would hide an unstable confirmation code. |
| `report_snapshots_block_batch.py`, deleted | As strict | Two cases of `SnapshotLimitTest` fill the slots, and require that a batch scan opens. They use no real export. |
| `LockTable.OverwritesDoNotStarve*`, replaced by `ReadWaitsOnlyForTheHolders*` | As strict | A later overwrite now locks, but the read is still granted when the holder releases. The order of effects is checked too, at both priorities. |
| `damaged_value_costs_one_record.py` | As strict | It waits for two checkpoints before the damage. The checks are unchanged. |
| `TransferTest.GarbageOfADiscardedCopy*` | As strict | It waits for a pass of the reclaimer instead of a fixed time. |
| `test_parallel_restore.py`, `test_backup_repository_faults.py`, `backup_test_case.py` | As strict | A restore into a new cluster has no first pass, so the exact task count is 24, and the first read blocks. `SinglePassTest` checks that other restores still find damage first. |
| `BlockingClientTest.RestoreSucceedsOnAnUplink*` | As strict | It calls `run_restore_task`, with the same load and assertions. |
| `conflicting_recovery_fences_kept_site.py` | As strict | It gained a `__main__` guard. |
| The simulator's `cpu`, `machine`, `disk` and `simulated_transfers` | As strict | Repairs can cost CPU time, and collisions are an option. The defaults are unchanged. |
| The fixtures of `link_read_test`, `partitioned_scan_test`, `api_service_test`, `read_log_search_test`, `restore_task_test`, `copy_balancer_test` and `resynchronization_test` | As strict | New parameters default to the former behaviour. `empty_north` wipes every disk of a node. |
| `test_task_faults.py` | Stricter | The fault still hits one of the 16 requests of the writing pass. A new case hits the task that marks outcomes. |
| `outvoted_copy_answers.py` | Stricter | It fails if no scrub starts. It cannot run on 0.3.0, so it was not shown to fail there again. |
| `ApiServiceTest.FeedTokenWithAVolume*` | Stricter | Three further states must answer `unavailable` before the token expires. |
| `RepairPacer.MillisecondOfDelay*`, replaced by `DelayThatGrowsWithTheRate*` | Stricter | It needs 95% of the link instead of 90%, after 2 s instead of 5, and also with 2 ms of delay. |
| `outcome_model.h`, `restored_outcome_test` | Stricter | Outcomes go through the product's batcher in a random order, and one scenario acts between its calls. |
| `sim/loss_operator.cc` | Stricter | It reviews the evidence at most twice. |
| `sim/exactly_once_model.cc`, `restore_operator.cc` | Stricter | Fewer keys of a rerun are exempt. The product's own `find_omitted_ranges` names them, so the model shares its mistakes. |
| `AdditionTest`, `store_fault_model_test`, `transient_read_test` | Stricter | Each has a further assertion, or applies one to more cases. |

No new test lacks an assertion. Two can miss what they are for:

- `undo_damages_concurrent_put.py` does not assert that a put overlapped the undo's commits, and ignores an exception in its writer thread.
- `paged_scans_retain_write_copies.py`, an expected failure, did not show its bug in its author's one run on three CPUs.
