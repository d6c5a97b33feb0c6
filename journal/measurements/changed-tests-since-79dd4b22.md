# Tests that changed since 79dd4b22

Model-written. A model that wrote none of the changes read the diffs of `tests/`, `sim/`, the clients' tests and the manual up to 73ad4cbc, and ran nothing. `lab/` did not change.
Files that only gained cases or fixture methods are not listed, and not all of the added cases were read.

## Tests, checkers and models

| Test | Verdict | Why |
|---|---|---|
| The model of etcd, `sim/metadata_cluster.cc` | Weaker, for every seed that pauses a controller | A member that ran in the last 500 ms counts for the quorum, which matches the real election timeout. But its pause delays nothing: a commit takes 2 to 16 ms even if the leader and all voters are paused. The former model was harsher than etcd, and this one is milder. |
| `StarvedNodeTest.PartialCutIsExpectedTo*`, now `PartialCutIsResolved*` (F29) | Weaker: it passes by the change of the model | The product is unchanged. Faults and seeds are the same. It requires 10% of the transactions between 15 and 30 s after the cut, where its author measured 30 to 60%. The evidence for closing F29 is [four runs on real processes](../bugs/bug-F29-partial-cut-on-starved-nodes.md), whose script is not in the repository. The earlier gap of 77 s without a quorum stands. |
| `typescript_hedges_slow_upload.py`, replaced by `test_connections.py` (U10) | Weaker | The three tests of uploads pass if one of 10 tries does, and that of the first call (C56) if one of 3 does. A client that duplicates half of its uploads passes 99.9% of the runs. The upload takes 4 s of 60, so the script's trigger, over two thirds of the timeout, is not tested. They cover all four clients, and Python has a test without retries. |
| `AdmissionTest.FloodOfOneNodeIsExpectedTo*`, now `IS7*` | Weaker: the workload changed | The passing case names the office. The original workload still pauses all batch work, as `OverloadShedsLowerClasses*` requires. The case of a token among eight offices passed, and is an expected failure since d5684eea. With 0ebd5e64, the named office's case requires 95% of the batch concurrency for 15 s instead of 20, and 80% for 60 s more. The fixture's counters cost 1 unit instead of 0. |
| `HotKeyTest.OT13*`, replaced by `OverloadedKeyTest.OT13*` and `HotKeyTest.IS9*` | Weaker on the delay, as designed; stricter on other offices | All replies had to arrive within 60 ms of the load's end. Now only the timeout bounds a reply, and busy replies pass. Other offices must have no failure, and a p95 under 50 ms, which is OT13's symptom. The limit of 460 reads lies between the measured 427 and 511. |
| `split_fails_scans_and_lookups.py`, deleted (OT1) | Weaker | No test requires `GetTransaction` to succeed during a split. `ScannedSplitTest` and `split_aborts_counter_scans.py` give scans 5 and 20 s instead of the default timeout, and reach 48 and 16 volumes instead of 128. Its author lowered the slowest disk of `ScannedSplitTest` from 400 to 200 ms after busy replies. Later pages are new. |
| `quick_rolling_restart_loses_snapshots.py`, `trimmed_log_loses_snapshot_in_rolling_restart.py`, deleted (OT8, OT2) | Weaker | No real processes remain. `SnapshotOfferTest.StatusIsHealthyOnly*` has 40 scans, but restarts one site at once. The rolling restarts of `SnapshotTransferTest` gained trimmed logs, and have one scan. Both use partitions, so nothing tests a scan without them. |
| `paged_scans_retain_write_copies.py`, deleted (IS6) | Weaker | `OwnerSnapshotMemoryTest` counts the tokens that stay on the owner. It does not measure the process's memory. |
| `hot_key_refuses_other_commits.py` (IS4), `xfs_preallocation_hides_freed_space.py` (OT3) | Weaker | They left `scripts.txt`, so no target runs them. `OverloadedKeyTest.IS4*` and `DiskTest.BlocksBeyondTheEnd*` check the rules. |
| `CongestionWindowTest.BusyEventLoop*`, now in `TransferWindowTest` | Weaker inputs | Loops of 50 ms had to explain a round trip of 200 ms; now loops of 40 ms explain 100. Beside those loops, heartbeats of 100 ms had to count as a queue; now only those of 200 ms must. Both check the window instead of one function. |
| `sim/salvage.cc`, `sim/feed_workload.cc`, `sim/cell_alterer.cc`, new | Weaker since bc177e95, ff8b8374 and 189f86b0 | The harness changed, not the product. A key is exempt after a salvage if any synced record in the lost period wrote it, even one that never committed. A stored record may differ from the feed if it is newer than the last page. A node whose altered cell is only in memory is restarted before the repair. After a forced recovery, `sim/seed.cc` lets volumes wait after any destroyed data, also if the map does not show it. A feed that is behind polls up to ten times as often. Each is plausible by reading; this review traced no seed. |
| `ResendTest.*Whole*`, `LargeMessageTest.SmallReadReplies*` | Slightly weaker | They first warm the window, so they no longer cover a node's first reply. The whole value fell from 200 to 100 KB. `ResendTest` now asserts whether the reply was whole. |
| `DeadConnectionTest.FirstRequestIsExpectedTo*`, now `NewConnectionProves*` (C56) | Slightly weaker than its own demand | It asked for a response within 3 s once fixed. It now requires `unknown` within 40 s, and one remaining connection. Only the conformance test above bounds the time. |
| `SharedBlockTest.QuietDiskRetains*`, new | Slightly weaker since d2822aeb | Runs had to equal segments, and may now be fewer by any number, although the stated cause explains one. The other bounds are unchanged. |
| `late_nodes_lose_settings.py`, replaced in `test_released_settings.py` (SE5) | Slightly weaker | It checks the two settings in the status, but not that a read is logged. It must now pass in `make test`. |
| `ClientTest.checkDeadConnections` | Slightly weaker setup | One of up to ten calls must time out, instead of the first. The final check is unchanged. |
| `sim/seed.cc`, `sim/mechanisms.cc`, `sim/workload.cc` | As strict below seed 20,000,000 | The mechanisms, the order of the draws and the checks are the same. The new seeds have exemptions: after an altered cell, or a forced recovery beside destroyed data, volumes may wait until a loss is accepted. If the lost period is unknown, no key is read after that. |
| `sim/invariant_checker.cc` | As strict below seed 20,000,000 | `accept_loss()` ends the checks of histories, acknowledgements and the map, and only the new seeds call it. `has_epoch` and `find_volume` guard lookups that had no result. The other exemptions need a new generation. |
| `sim/loss_operator.cc` | As strict without a forced recovery | It also declares the destroyed disks lost for which a forced recovery waits, so a needless wait for such a disk passes. |
| Planted bugs `s5_scan_keeps_its_outdated_volumes`, `lookups_count_as_transactions` | As strict | The patterns follow the source, and disable the same checks. |
| `OutvotedCopyTest.ServesAfterARebuild*`, `PartialScrub*` | As strict | A wiped disk now ends its verdict without a scrub, so they correct the cell and renew the UUID. The assertions are the same. No case has a wiped disk beside another outvoted copy any more. |
| `SegmentCompactionTest.DamagedSegment*` | As strict | It flips a bit of a payload, since its fixed offset can now be padding. |
| `FeedChecker`, moved to `sim/feed_model.cc` | As strict | Each of the five conditions is kept. |
| `LargeMessageTest::count_queued_copies`, `StagedValueTest` | As strict | They hold or count fragments too, with the same limits. |
| `ValueLogTest::expect_entries`, `SegmentIndexTest`, `ValueDamageTest` | As strict | They follow a range across segments, the aligned offset, and a count per volume. |
| `ApiServiceTest.RefusesInvalidHeaders`, `Revocation*` | As strict | A controller answers before the 401, as the fix of C40 requires. |
| `test_resource_limits.py`, `token_scope_test.cc` | As strict | The limit of elements rose from 80,000 to 90,000 with that of operations. The new field has no key. |
| `client_test.cc`, `http_test.cc`, `test_client_network.py`, `cpp_policy_driver.cc`, `scenario_test.cc`, `faulty_store.h`, `map_writer_test.cc`, `rebuild_space_test.cc`, `restore_on_full_disks.py`, `outvoted_copy_answers.py`, `conflicting_recovery_fences_kept_site.py` | As strict | Renamed fields, moved helpers and new parameters, with the same faults and checks. |
| `damaged_values_are_repaired_in_site.py`, new | As strict since 989d4e69 | It counts intact values on the disk instead of log lines. |
| `VolumeModelTest` | Stricter | It adds padded segments and clock steps, which redraws its seeds. |
| The other cases of `CongestionWindowTest`, now `TransferWindowTest` | Stricter | The queue's limits fell from 100 and 200 ms to a p90 of 25 and a maximum of 50. Pauses, jitter and a fall to a fiftieth are new. `LinkReadTest` also bounds commits at 100 ms. |
| `RebuiltCopyTest` (S5), `RetainedRecordTest` (N5), `MapConfirmationTest.NodeCutOff*` (C40), `SharedBlockTest.BlockThat*` (K4) | Stricter | Expected failures became requirements by changes of the product, with the same faults. |
| "a dead connection closes the idle ones", `policy.toml` | Stricter | The first call must succeed, and C++ lost its exception. |
| Seven scripts moved to `tests/regression/` | Stricter | They must pass, with the same checks. `function_read_limit_counts_writes.py` no longer passes by a change of the manual. `abandoned_recovery_serves_after_return.py` also requires a commit at the kept site. |

The new `OfficeFloodKnownIssueTest` (IS10) passes whether or not its bug shows, and fails only above 5% of failed calls. It will not report a fix.

## Promises

| Page | Verdict | Change |
|---|---|---|
| `admission.md` | Deleted | "One office's flood of requests uses up only its own share" gave way to a description of the mechanism. It never applies to a writer's token without an office. With fewer than eight other offices, it applies only once the node refuses counters outside a repair. |
| `admission.md` | New exception | Batch work no longer stops for the queued counter requests of a flooding office, and all but four of those run as batch work. So do an office's large requests beyond two, which can then be refused (IS11). |
| `disks.md` | Narrowed | "A copy is never postponed if its volume lacks full copies in two disk groups" is deleted. A volume with one full copy may now postpone its second, which [lengthens the catch-up, and gave up copies in two of four runs](../decisions/postponed-copies.md). |
| `upgrade.md` | New exception | The file of a late node is not adopted if a setting was changed first. It was a known issue (SE5) for all late nodes. |
| `data-modelling.md` | New cost | A failed condition on a hot key may be answered after a third of its timeout. |
| `api.md`, `backup.md`, `continuous-backup.md` | New refusals | An abort whose id wrote the key under a keyspace name; a restore that lacks the keyspace of a write; `--at` while versions are ahead; a directory that takes over 120 s. |
| `architecture.md` | New limit | Above 64 MiB a node, counters' scans continue on the slower replicated snapshots. |
| `admission.md` | Wider, with new exceptions | The link's queue is bounded at 25 ms, with peaks of 50, instead of 200. A fall of the capacity, a long route, heavy jitter and nodes short of CPU exceed that. "However many nodes start at once" is tested with 24 nodes, from 100 Mb/s up. |
| `guarantees.md` | Wider than the rest of the manual | "A split aborts no scan" has no assumption. `api.md` still lets a small scan lose its snapshot if its copy moves off a disk that is 70% full, and one that began with one failure domain left if the owner changes. |
| `known-issues.md`, `api.md` | New exceptions | WA30 to WA32, IS10, IS11, K14 and a remainder of K30 are new rows. `api.md` does not list K30's event, and says that a rolling restart loses no snapshot, against OT8. U10 omits the slow upload behind a proxy that ends TLS. |
| `backup.md` | Wider than the code | A token that was revoked in this cluster stays so only if it is among the latest 4,096, and was not revoked under 0.3.0. |
| `simulation.md` | Wider than the code | "Every record outside the stated period must have its true value" is not checked if a forced recovery lost data. The page does not say that pauses delay no commit of etcd. |
| `guarantees.md`, `growth.md`, `monitoring.md`, `continuous-backup.md`, `disks.md`, `clients.md` | Wider | Destroyed blocks, snapshots in splits, key prefixes in logs, omitted markers, undo, scrubbed outcomes and 10,000 writes of a function. |
