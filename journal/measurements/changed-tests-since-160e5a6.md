# Tests that changed since 160e5a6

A model-written review, independent of these changes. It covers commit 09c68b74, and the simulator's exactly-once workload at 60bd87ea.
For each changed or deleted test: did an approved change outdate it, and is its replacement as strict?

The review was by reading; it ran no test. The deleted tests of rounds and restore ancestry, and their replacements, were compared mostly by name.
Most tests that only add coverage were not read. The repairs came later, and were not reviewed again. No repaired check found a new bug.

## Rejected

| Change | Reason given | Finding | State |
|---|---|---|---|
| The audit allowed different durabilities if a site failed before a transaction's *last* report. | A resend's durability is a lower bound. | Looser than the promise, which covers only records in flight. The final read-back comes after every fault, so it exempted each sampled transaction that began before a site failure. | **Repaired.** The period ends at the first report, plus 4 s. A new case of the checker's test keeps the fault windows. |
| `regression/backlog_expires_restored_moment` was deleted. | Its set-up was a race, and a restore in a full directory is now refused. | A directory can still fill after a restore has begun, and no test had a feed backlog in a full directory. | **Restored.** A FIFO stops the restore at a fixed read, and then the directory fills. The script waits until an older base is deleted, instead of 15 s. Its option `--damaged-chunk`, which needed the race, is not restored. |
| U4's expected failure became `BurstsAboveTheLinkRateEvictASiteOnce`. | Mirroring over a slow link is suspended. | Another workload. The old test waited for full redundancy between puts; the new one sends one every 10 s, and requires that the site never returns. | **Restored** as `LinkFarBelowTheWriteRateIsExpectedToEvictASiteRepeatedly`. U4 still shows. |
| `require_reply` and `commit_mutations` resent for 60 s instead of 20 s. | The five `Lab` classes were merged. | A relaxed timeout for the regression scripts. | **Repaired.** The default is 20 s, and the six storage scripts pass their former 60 s. |
| `RestoreThatTheMapHasDroppedCannotContinue` lost its `BeginRestore` call. | None. | `record_restore` still refuses a restore that began before a listed one, and nothing tested that. | **Repaired** by `RestoreThatBeganBeforeAListedOneOfItsKeysIsRefused`. |
| Seeds that are multiples of 10 ran only the exactly-once workload, and the history workload drew more random numbers. | The history checker cannot follow restores. | Regression seeds 1460, 1650 and 18450, and 50 of the 500 seeds in `make test`, lost the history workload. | **Repaired.** The new workload and its draws run only from seed 1,000,000, and `make test` has 80 of those. |

## Doubtful

| Change | Reason given | Finding | State |
|---|---|---|---|
| The model forgets a failed attempt if the transaction was ever in effect, and has further names or overlaps a restore (`is_kept`). | The node replaces such failures. | It also disables the check that a failed attempt never commits, which is a promise. | Release 0.3.0 documented the limit. [Repaired since](../bugs/bug-K7-restore-forgets-failed-attempts.md). |
| Drills, the audit and Python labs ran on tmpfs. | Tests stalled each other through the shared disk. | A sync takes no time there, so fewer writes are unsynced at a power loss. | Repaired: `chaos`, `resync`, `report-totals` and the audit inject power losses, and use the real disk again. A trial there with five labs on 4 CPUs had failed `chaos` on its success rate and the audit once for too short a history; CTest reserves more CPUs for them. |
| `SlowSiteIsComparedWithTheOtherSite` was deleted. | A site is now judged as a whole. | The new rule is approved, but its unit tests set only the queue delay, and the bound went from 1.5 s to 6 s. | **Repaired** by `SiteWithSlowSyncsIsSuspendedWithinFourSeconds`, with the old sync latency of 400 ms. |
| `concurrent_calls_ignore_live_url` became a test with a mock pool. | It failed on a busy machine. | It had 6 URLs instead of 47, and 30 s instead of 3 s. | **Repaired** with the old values. It uses the real clock; 20 runs took 0.99 to 1.07 s at a load average of 220 on 32 CPUs. |
| `rolling_restart_aborts_scan` had 2 nodes a site instead of 3, and 3 volumes instead of 6. | It became a regression test. | Its check of values is stricter, but with 2 nodes no copy can move within a site. | **Repaired** with the old topology. |
| `check_restore_after_lost_segments` derived the expected exit code of `verify` from the command's own listing. | The third base may complete before the follower stops. | One case accepted both results, and required success before. | **Repaired.** A file size limit keeps the newest base unfinished, and each case has a fixed exit code. |
| `regression/retention_ignores_damaged_segment` was deleted. | Unit tests cover 84 cases. | They show that the old base stays. The script also showed that a real follower later replaces it. | **Restored.** |
| `AcceptedLossMarksEarlierRestores` was deleted. | Its field is deleted. | Right for the field, but nothing tested a resend after a restore and `accept-loss`. | **Repaired** by `ResendDoesNotConfirmAWriteThatALostRestoreHadReinstated`. Its record and outcome are in one volume; the loss of only one of them is not tested. |
| The audit limited the age of report pages only. | Backups and exports accept old pages. | The first page of every scan was limited too. | **Repaired.** |
| `D2TwoSiteRecordIsRetainedIfOnlyOneSiteRestarts` | The resend may understate. | Only the invariants checked retention. | **Repaired.** It counts the repeated decisions. |

## Accepted

| Change | Reason | Verdict |
|---|---|---|
| `L10Resend*`, `DurabilityAfterUpgrade.*` and the test of sync notices became `D1*` and `D2*`. One planted bug became three. | One sync; durability is a lower bound. | Each expectation is still one exact label. |
| `concurrent_restore_test.cc`, `helper_round_test.cc` and `restore_guard_test.cc` became the tests of transaction names, and of old and restored outcomes. | The exactly-once rule. | The mechanisms are deleted. The random tests of ancestry and rollback remain. |
| Tests of rounds and cached records in the three clients; `FailedCheckTest`; `TransactionIdTest`; token tests | The exactly-once rule. | The expectations follow the rule. |
| `reader_lookup_returns_wrong_outcome`, `released_rerun_skips_commit_after_lookup`, and the scripts for C66, C76 and B43 | The rule; programs of 0.2.0 are refused. | `LookupByKey*` and the tests of released outcomes cover what remains. |
| A resend of a discarded commit runs once instead of being refused. | A full revert frees the name. | Stricter: the tests check the balance after two resends. |
| `RepositoryTest` uses `RepositoryWriter`. The expected failures of B46 and B64 require their fixes. | Retention was rewritten. | As strict, with more cases. |
| After lost segments, bases stay and `verify` fails. Damaged segments stay in place. | Nothing is discarded on the evidence of a listing. | Approved. |
| Tests of followers without a repository id, and of a restore without a marker | Both are refused. | The refusals are tested. |
| File names and messages in the backup tests and the audit | `backup create` writes the repository format. | The same checks. The audit now interrupts a backup at its first chunk, not its second. |
| The expected failures of C18, C61, E7, E8, N27, P31 and P44; the scripts for C44, C82, E14 and S39 | Fixed. | Tests require the fixes. |
| The expected failures of E9 and N31 | Now limits, with the argument in the journal. | N31 keeps its assertions. E9 has tests of the orders that hold. |
| `L17OutcomeInACommitLog*` and `L17KeyInACommitLog*`; the script for U12 | Committed records are now served. | Approved. |
| `WallClockTest`, and the audit's check of equal staleness | Each page states its present age. | Approved; the tolerance is 50 ms in the simulator. |
| `FullLinkFailsCountersWithoutAdmissionControl` requires a suspension. | A full link suspends mirroring. | It still separates the two admission laws: with admission control, no epoch may change. |
| Metrics, alerts, the read log and the dashboard's blackout tests | Partial views, and W8 and W10. | As strict. The dashboard tests use real faults in place of mocked events. |
| Two import tests became one. `FullSiteTest` finishes its restore first. | An import skips a busy record; a restore blocks its range. | Both properties are asserted. |
| The TypeScript test that mocked `isConnecting` | The method is deleted. | `used_connection_prevents_probes` covers it on a lab. |
| Known-issue scripts left `make test`. | Every result passed. | They now pass only if their bug shows. Their workloads are unchanged. |
| The existing drills, and `tests/sim/slow_*` | | No threshold, duration or seed changed. |
| `skip_deduplication` and `forget_grants_at_restart` | They follow the source. | The same bugs. |
| The history checker counts `already_exists`, `failed_precondition` and aborts as not applied. | The exactly-once rule. | Stricter than an unknown outcome. |
| Reproductions: a chunk's name, `/readyz` for `/healthz`, and a weaker durability in the last second before a site's loss | Approved changes. | As strict. The last also compares whole replies. |
| Six `RestartTest` cases that check only the start policy moved to `tests/supervisor/`, under their names. | Virtual time. | The same steps, with 60 s in place of 5 s for "stays stopped", and a check of every committed entry. Not yet read by a second reader. |
| `EtcdPeerProxy.DialsOnlyThePeersThatHaveNames` no longer expects no proxy without names. `ScenarioTest` accepts any witness as the leader. | Controllers can be added. | The proxy test also checks a target before it is added. Not yet read by a second reader. |
