# Sanitizers, reproduction scripts and planted bugs before 0.3.0

Model-written. The checks ran on 5786da36, and some later runs on 5636e292, with four CPUs that builds also used. They found no loss and no wrong answer.
They do not cover the later changes of the release.

## Sanitizers

| Run | Address and undefined behaviour | Threads |
|---|---|---|
| Whole unit suites | `admission`, `backup`, `cluster`, `disk`, `monitoring`, `net`, `transaction` | `api`, `disk`, `net` |
| Suites stopped for lack of time, with the number of passed cases | `api` 108, `controller` 134, `replication` 32, `storage` 219 of 258 | `backup` 35, `storage` 204 |
| Simulator | 16 seeds from 10,600,000 | |
| Drills `chaos`, and `small-sites` with photos and empty disks | Pass | See below |
| A split under load; backups and restores on the nodes | Pass | Pass |
| Drill `report-totals` | Stopped after 10 minutes | Stopped after 3 minutes |

`sim_test`, `supervisor_test`, `etcd_test`, the other test programs and the fuzzers did not run under a sanitizer.

**One report.** Disks that opened in parallel each compiled a `std::regex`, and raced on a cache in libstdc++'s locale. The pattern is now compiled once, and the report is gone.

Under ThreadSanitizer, both drills first failed their bounds while four other jobs shared the CPUs: service gaps were 32 and 35 s against 30 s.
`small-sites` also missed its share of successes and its status check. The histories were correct. With the fix and fewer jobs, both passed with the same options.

## Reproduction scripts

Independent checks of earlier builds left 169 scripts, each of which shows one bug. They are not in this repository.

| Result | Scripts |
|---|---|
| Pass unchanged | 140 |
| Pass after an adaptation | 17 |
| Failed once on busy CPUs, and passed the second run unchanged | 6 |
| Show a known issue: U14 twice, and U9 | 3 |
| Shows a new issue | 1 |
| Failed their only run; unresolved | 2 |

**Adaptations.** Four follow the files of disk format 5, and one those of a backup. Two use the client of 160e5a6 for a cluster of 0.1.0. One each follows the rule for exactly once,
refused writes during a restore, `durability` as a lower bound, `/readyz`, a reworded error, snapshots that send differences, reserved space, a commit log's recovery from memory,
and `unavailable` for an expired feed token. Three of them now demand less: `durability`, the feed token, and the commit log, whose full case is `dead_commit_log_blocks_failover.py`.
Their control runs were not repeated.

**The new issue (U10).** A TCP relay with a large receive buffer hides an upload's progress. The Python client then hedged 1 MB after 0.5 s on 6 Mb/s, and timed out in three of three runs.
The client of 160e5a6 also hedged, but after 1.4 to 1.8 s, and passed twice. The present client passes if the relay's buffer is 64 KiB. It is not fixed.

**Overload.** These scripts ask for eight quiet CPUs, which they did not get.

| Script | First run | Second run |
|---|---|---|
| A rebuild on 20 Mb/s at 200 tx/s | 2.7% of counters failed | None failed |
| A rebuild on 50 Mb/s at 320 tx/s | 4.1% failed | None failed; p99 was 1.3 s |
| Three stalls of all disks for 1.2 s, at 500 tx/s | 43 of 9,952 refused; p99 was 296 ms even before the stalls | None |
| 600 tx/s on hard disks after a bulk load | 13% failed. The script's original cause, a blocked event loop, did not show. | None |

**A limit.** A commit must fit its node's share of each disk's free space. Eight nodes with disks of 100 MiB refused a commit of 800 KB for 60 s, at under 82% use. Commits of 200 KB passed.

## Planted bugs

All 185 are detected, after these repairs.

| Bug | Problem | Repair |
|---|---|---|
| `let_an_add_overtake_during_a_pin` | The test of C8e passed with it. The partner commit advanced the clock that the test needs to be slow. | The test uses no partner. |
| `check_conditions_on_a_busy_disk` | Admission control refused the test's overload first. A burst of 1,000 small commits did not detect it either. | A new test has 20 conditions in each commit. |
| `once1_omit_the_keyspace_names`, `never_suspend_a_site` | They did not compile, which `--check` cannot see. | New edits. |

The run used the functions of `sim/plant_bugs.py` in several processes, without its first pass over the unchanged sources. For thirteen bugs, the first seeds found nothing, and a scripted test did. `trust_a_single_survivor` ran only against its test, although the message of 91166888 includes it.
Twelve bugs now name their test. `let_a_dead_site_win_a_cut` does not yet: `DeadSiteWithLateReportsDoesNotWinALinkCut` detects it.
`trust_a_rolled_back_disk` fails an assertion of `EvidenceAndSalvageUseARolledBackCopy`, which then had not ended after 100 s, so a full run may hang there. The test of C4 passes with that bug.
