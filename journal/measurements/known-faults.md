# Tests of the known faults of 0ede9cc

Model-written, by a model that wrote none of the fixes. Each fault should have a test that fails on commit 0ede9cc and passes now.
W rows are wrong answers or lost writes, S rows stop service, A rows are assumptions found by reading, and M rows are minor.

The Python tests named below ran once against the binaries of 0ede9cc, some with their timeout cut to 60 s, and once, unchanged, against a build of 3230815, where all passed.
No C++ test was run on either commit for this check. The dashboard test ran only on 0ede9cc.

| Class | Evidence on 0ede9cc | Rows |
|---|---|---|
| Fails | The test fails for the row's own reason. | 12 |
| Adapted | The test first stops at a new field, finding or event. Without those checks, it fails for the row's own reason. | 4 |
| Reproduced | The C++ test was not run. The same steps showed the fault on a lab cluster. | 3 |
| Recorded | The C++ test was not run. The journal records a reproduction or a benchmark. | 6 |
| New name | The test fails at a new option, finding or page element, before it reaches the fault. | 3 |
| Passes | The test does not detect the fault. | 1 |
| None | Nothing was run, and no record was found. | 5 |

| Row | Test | Evidence on 0ede9cc |
|---|---|---|
| W1: reordered mutations apply twice | `TransactionIdTest` | Reproduced: an added 100 became 200. |
| W2: a changed rerun reports success | `test_second_run_with_other_mutations_fails` | Fails with that commit's Python client: no error. The TypeScript test and `TransactionRerunTest` were not run. |
| W3: recovery discards two-site writes | `CopyWithGapTest` | Adapted: all 600 records written after the gap are absent. |
| W4: resends after a restore | `test_new_cluster`, `test_same_cluster` | Fails: the sum is 207 instead of 107, and the reverted add is `OUTCOME_COMMITTED`. |
| W5: foreign disks | `test_all_disks_of_another_cluster` | Adapted: the foreign disks were changed. |
| W6: start on empty mount points | `EmptyMountPointsTest` | Fails: the unavailable volumes do not await a disk. The remount is not reached. |
| W7: readiness without disks | `test_site_without_disks_carries_nothing` | Adapted: `canCarryCounters` is true. |
| W8: status without a quorum | `QuorumLossTest` | Adapted: the two running controllers are `DOWN`. |
| W9: one version, two values | `RecordVersionTest` | Recorded: [transaction-ids.md](../decisions/transaction-ids.md) says that the test reproduces it, and names no commit. |
| W10: a rolled-back controller or disk is trusted | `RestartTest.RolledBack*`, `DiskReturnTest.SingleSurvivor*` | Recorded for controllers: [etcd-restarts.md](../decisions/etcd-restarts.md) says that two tests show the loss, and names no commit. No run is recorded for disks. |
| W11: `unavailable` is ambiguous | `test_refusal_applied_nothing_only_if_a_node_says_so` | Fails with that commit's Python client, on a mock reply: `unavailable` instead of `unknown`. The TypeScript test of a generated client was not run. |
| W12: a backup's stated time | `test_stated_time_is_the_snapshots` | Fails: the backup has 2 records, and 1 precedes its stated time. |
| S1: abandoned first pages | `test_abandoned_first_pages_block_no_scan_or_backup` | Fails: "too many open snapshots". |
| S2: cost of an untagged scan | `OwnerScanTest.FirstPageSendsMessagesPerNodeAndLogsNothing` | Recorded: 596 to 1,005 ms of CPU per page ([search-by-name.md](../decisions/search-by-name.md)). |
| S3: deletions free no space | `FullDisksTest` | Fails: the disks are over 93% full 60 s after the deletions. |
| S4: unbounded requests | `test_nested_unknown_fields_are_counted`, `test_unread_replies_are_bounded`, `LargeValueTest.HeadReadsNoValue` | Fails: 14 MiB of unknown fields are accepted, and unread replies get a small commit refused. No test was found that commits 10,000 conditions on a large record. |
| S5: a tag outgrows a disk | `LargeTagTest` | New name: no `VOLUMES_LARGE`, nor any other finding, at 37% of a disk. The failure of disk after disk is not reached. |
| S6: large batch uploads fail counters | `SheddingTest.FullLinkShedsBatchWorkAndNoCounter` | Recorded: 271 of 3,113 counters failed ([scheduling.md](../decisions/scheduling.md)). |
| S7: a backup starves | `AdmissionTest.JitterAndSchedulingDelayAreNotLoad`; only `bench/background_work.py` measures the backup | Recorded: 49 to 57% of the idle rate on 2 cores ([scheduling.md](../decisions/scheduling.md)). |
| S8: idle connections use all descriptors | `test_idle_connections_leave_descriptors_for_disks` | Fails: a commit's TLS handshake times out after 60 s. The check of the disks is not reached. |
| S9: 2,000 connections at once | `test_connections_opened_at_once_are_all_answered` | **Passes**, in one run. `HttpTest.ConnectionsThatWaitLongForTheirHandshakeAreServed` was not run. |
| S10: one slow node | `test_client_leaves_a_slow_node`, `SlowNodeTest` in the simulator | New name: the lab has no `delay` fault. [slow-nodes.md](../decisions/slow-nodes.md) states a fivefold median. |
| S11: a longer route counts as overload | `SheddingTest.LongerRouteShedsNothing` | Recorded: 150 of 350 jobs were refused ([scheduling.md](../decisions/scheduling.md)). |
| S12: a dead name server | `NameResolutionTest` | Fails: with a silent first name server, the node has no cluster map after 60 s. |
| A1: RocksDB's mutex stalls the event loop | `MutexMonitorTest` | None. [large-values.md](../decisions/large-values.md) says that the stall was never reproduced, and that one race remains. |
| A2: periodic compaction | `LargeValueTest.TablesAreNeverRewrittenForTheirAge` | None: not run on 0ede9cc. |
| A3: etcd's version, and a busy port | `RestartTest.UnsupportedEtcdVersionLeavesTheLogUnchanged`, `BusyPortIsNotTakenForDamage` | None: not run on 0ede9cc. |
| A4: `nofail` | No test; [the manual](../../docs/deployment.md) now requires it | None. |
| A5: gains per heartbeat | `AdmissionTest`, at intervals of 10, 50 and 200 ms | None: not run on 0ede9cc. |
| M1: a `Get` of two 8 MiB values | `test_get_returns_two_values_of_the_largest_size` | Fails: `invalid_argument`. |
| M2: JSON errors have no position | `ApiServiceTest.RefusesInvalidRequestsByFieldName` | Reproduced: "invalid JSON: syntax error". |
| M3: `import` of a key that ends in a space, and of `sep=` | `RecordFileTest.EveryValueSurvivesARoundTrip`, `ReadsASpreadsheetFile` | Reproduced: both files are refused. |
| M4: the TypeScript build | `test_builds_outside_the_checkout` | Fails with that commit's client: `../../proto` is missing. |
| Dashboard | `web/test/dashboard.test.js` | New name: all 18 cases fail, with a 5 s timeout. A curly quote removes the sign-in form, so the later cases never sign in and show nothing about their own faults. |
