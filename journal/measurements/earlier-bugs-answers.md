# Verdicts on backups, transactions and clients

Model-written. "Script" means one that failed on the programs of 79dd4b22 and passes now. A row that says "by reading" was not run.

| Id | Verdict | Evidence or test |
|---|---|---|
| WA19 | [Fixed](../bugs/bug-WA19-resend-after-keyspace-restores.md) | Script `resend_after_keyspace_restores_is_refused` |
| E3 | [Fixed](../decisions/undo-overwrites.md), once all nodes and the command are upgraded | Script `undo_damages_write_among_adds`; `UndoCommitTest` |
| K3, a marker that listings omit | [Fixed](../bugs/bug-K3-listing-omits-marker.md) | `ExpiryHonoursAMarkerThatListingsOmit` |
| K3, hidden segments | [Open](../bugs/bug-K3-listing-omits-marker.md#hidden-segments); no fix was built | `SkipIsExpectedToHideIntactSegmentsAfterTheFeedExpires` |
| OT4 | [Fixed](../bugs/bug-OT4-three-small-promises.md) | Its three scripts |
| The review's D3 | Fixed earlier, as [OT7](../bugs/bug-OT7-nearest-copy-misses-bulk-load.md) | `nearest_copy_misses_bulk_load` |
| K8 | [Fixed](../bugs/bug-K8-abort-beside-plain-commit.md) for a commit that precedes the abort | `AbortIsRefusedIfItsIdHasWrittenTheKeyUnderAnotherName` |
| K13 | [Fixed](../bugs/bug-K13-late-hedge.md) | The conformance scenario, without its exception |
| K14 | [Open](../bugs/bug-K14-keyspace-abort-ends-other-function.md). Impossible for equal prefixes; otherwise no fix was built. | `AbortOfAKeyspaceNameIsExpectedToEndAnotherOfficesFunction` |
| D11 | [Fixed](../bugs/bug-D11-one-wrong-clock.md) where the follower's clock shows the lead: the time is refused, and the error names its version | Script `restore_at_time_omits_writes` |
| K17 | [Fixed](../bugs/bug-K17-restore-revives-tokens.md). Impossible in a new cluster for a revocation after the backup. | Script `configuration_restore_revives_token` |
| K25 | Fixed earlier, with [LD3](../bugs/bug-LD3-rerun-deletes-writes.md). An interrupted restore blocks its range by design. | `InterruptedRunsOfManyKeyspacesNeverFillTheList` |
| B40 | [Fixed](../bugs/bug-B40-retention-fails-verify.md), but for the time of one catalog write in a directory without a free byte | `FullDirectoryStoresTheExpiryAsSoonAsItFits` |
| C26 | [Fixed](../bugs/bug-C26-partial-line.md) for lines that a pipe can hold; impossible beyond | `test_one_signal_ends_changes_whose_consumer_has_stopped` |
| C15 | Impossible in this library, by reasoning. The child inherits a lock of OpenSSL whose holder is another library's thread, and does not exist there. OpenSSL has no call that resets it, and the client cannot make that thread take its fork lock. | None |
| CH3, the command's own access | [Fixed](../bugs/bug-CH3-one-node-stalls-backup-or-restore.md) | `test_backup_commands_leave_a_hung_directory` |
| U10 | [Fixed](../bugs/bug-U10-hedges-saturate-office-link.md) for uploads of 16 KiB or more, in all clients. Open for smaller ones on a saturated link. | `test_slow_upload_that_a_relay_has_buffered_is_sent_once` |
| C56 | [Fixed](../bugs/bug-C56-cpp-client-keeps-dead-connections.md) | `test_first_call_after_a_firewall_loses_its_state_succeeds` |

## Leads

| Lead | Verdict | Evidence or test |
|---|---|---|
| `abortIfAbsent` has no retry after a split | Fixed earlier | By reading: `store_abort` starts again |
| A failure at the highest `attempt` returns a `nextAttempt` that is refused | True, and no bug. Any bound has a last attempt, the caller chose it, and the refusal applies nothing. | By reading |
| A forged page token releases another snapshot; `undoVersion` takes a reserved id | [Refuted; fixed earlier](../bugs/bug-SE1-fields-outside-token-scope.md) | `TokenScopeTest` |
| `AuditTransfer` displaces others' events | Refuted for decisions and administrative actions, which have their own bounds. True for other transfers' events, which is part of K18. | By reading: `trim_events` |
| Java's parallel adds; TypeScript's unawaited read | [Fixed earlier](../bugs/bug-WA4-cancelled-function-runs-again.md) | Its tests |
| Java computes its timeout before the handshake | True, and no wrong answer. [Its new transport](../decisions/client-connection-pools.md) computes it once it has a connection. | By reading |
| `--rejects` ignores its own extension | [Fixed](../bugs/bug-OT4-three-small-promises.md) | `test_rejects_file_has_the_format_of_its_own_name` |
| A prefix without a slash that names no keyspace gives an empty scan | Refuted. Such a prefix selects every keyspace that starts with it, and no key has it. | By reading |
| The HAProxy example keeps the sessions of a node that is down | No change. In HTTP mode it selects a node for each request. Only requests in progress stay, and ending those would make a draining node's commits unknown. | In a trial, a request to a paused node still waited after 45 s, and `on-marked-down shutdown-sessions` ended it. But a suspended node fails both health paths too. |
| A second restore that compares while the first finishes | [Fixed earlier](../bugs/bug-LD3-rerun-deletes-writes.md) | `InterruptedBackupCommandTest` |
| The spare catalog's configuration, and its failed write | [Fixed earlier](../bugs/bug-WA7-verify-skips-spare-catalog.md) | `SpareCatalogHasTheLatestConfiguration` |
| `*.tmp` files, `ExpiredToken`, `RequestTimeTooSkewed` | [Settled earlier](../bugs/bug-CH3-one-node-stalls-backup-or-restore.md#related-leads) | Its tests |
| The follower's unit has no `LimitNOFILE` | Fixed earlier: [every command raises its soft limit](../bugs/bug-CH2-descriptors-fail-disks.md) | By reading |
| `flock` may not exclude followers on two NFS clients | Not settled, because there is no NFS here. Segments exclude each other by `link`, so one follower exits. Only a catalog write that it delays beyond that could be late. | By reading |

## New finds

| Id | Verdict | Evidence or test |
|---|---|---|
| LD3, two first runs | [Fixed](../bugs/bug-LD3-rerun-deletes-writes.md) | `concurrent_first_runs_close_job`; `OnlyAJobWithOneRunIsClosed` |
| K9, an emptied keyspace | [Fixed](../bugs/bug-K9-outcome-key-without-keyspace.md) | `restore_omits_emptied_keyspace` |
| OT16 | [Fixed](../bugs/bug-OT16-client-handshake-storm.md) | The tester's script: 4,801 of 4,801 commit after the site's loss |
| CH8 | [Fixed](../bugs/bug-CH8-large-commits-block-restore.md) | `large_commits_block_restore` |
| An interrupted `import --rejects FILE` advised a rerun that is refused | The advice now says to delete the file first. | `test_import_names_and_saves_every_skipped_row` |
| WA30 | [Open](../bugs/bug-WA30-full-disk-restore-confirms-deleted-write.md); no fix was built | `abandoned_restore_confirms_deleted_write` |
| WA31 | [Open](../bugs/bug-WA31-interrupted-keep-refuses-resend.md); no fix was built | `interrupted_keep_refuses_resend` |
