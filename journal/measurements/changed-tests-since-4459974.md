# Review of changed tests, 44599741 to e45e2403

Model-written, by a model that wrote none of the changes. It read the diffs of the tests, checkers, drills and planted bugs that existed at 44599741, and made the repairs.
It ran the conformance scenarios and simulator seeds, and none of the other changed tests. Cases that were only appended to a file were not all read.

## Weakened

| Where | What was lost | Repair |
|---|---|---|
| Python's `test_empty_budget_stops_busy_retries_but_not_failover` | No scenario required a resend after `unavailable` without a retry token. | `a_failed_attempt_is_resent_without_a_retry_token`. No other scenario with one client catches its planted bug. |
| Python's `test_hedge_that_connects_late_…` | Its scenario has a retry that starts after the busy reply, not a hedge from before it. | `a_hedge_that_connects_late_is_not_sent_after_a_slow_busy_reply`, with a planted bug likewise. The C++ client, which had no such test, sends that hedge and reports an unknown outcome; it is excepted. |
| Python's and TypeScript's search for the only live URL after slow replies | The scenarios had slow replies and many silent nodes, but not together. | `the_only_node_that_answers_is_found_as_fast_after_slow_replies` |
| Python's `test_busy_read_whose_retry_times_out_fails_as_busy` | The error's retry delay was not checked. | `test_busy_read_whose_retry_times_out_keeps_its_retry_delay` |
| `a_burst_waits_in_the_client_without_tokens` | After 0256401e the burst got 9 refusals, fewer than a client's 20 tokens, so its planted bug passed. | The scenario first uses up the tokens. |
| `check_restore` in `sim/exactly_once_model.cc` | For a keyspace that a restore reports as finished earlier, the backup's value may date from the first unfinished run with that backup and range. | In part, since a continued restore now leaves finished keyspaces alone. The value must now also date from after the start of every other restore that replaced the key meanwhile. 800 seeds pass. **This check has not been seen to fail:** a restore that ignores such others passed 5,200 seeds, 4,400 of them with forced interruptions, so the random workload does not cover that case. |
| `write_unfinished_base`, with `--share-days 0` | Three tests of lost segments no longer have an unfinished base that shares values. | None: their fault is the failed write of a large chunk, which such a base does not write. Their assertions are unchanged. |

## Accepted

| Change | Verdict | Reason |
|---|---|---|
| The other mock tests of Python and TypeScript | As strict | Each has a scenario, mostly for four clients and with a bound on the latency. The invariants add equal bodies and a true `is_unknown` to all. |
| `test_client_network.py` | As strict | The removed test patched a flag that no longer exists. Its tokens and URL indexes moved to the remaining test. |
| `test_example_application` | As strict | Its program is deleted. `test_tutorial.py` checks a repeated receipt, unique plates and the message after a refused rerun. |
| `overload_test.cc` | Stricter | All five expected failures now need 90% goodput and under 0.1% timeouts. One had another seed for a while; both seeds and a third are now required. |
| The expected failures of U5 and B27 | Stricter | They require the fixed behaviour. |
| `check_acknowledgement`, `is_fully_redundant`, `FeedChecker`, the history checker | Stricter | They also compare the outcome key, machines, authors and ranges. |
| The checker's exceptions for an epoch's jump and for a copy that is not yet forked | As strict | They apply only to volumes that a split created. |
| The simulator's timers, and the draw in `wipe_disks` | As strict | Timers follow a changed drift in both directions. Old seeds get other schedules, so an entry of `failed_seeds.txt` need not repeat its history. |
| `inherit_branch` in the checker | As strict | It replaces an exception of the checker, and skips no check. |
| `syncing_disk_stops_all_writes.py`, now a regression test | Justified | It was an expected failure. It has more to copy and two more requirements, but South's disks are twice as large, so it says nothing about equal disks. |
| The test of unsupported etcd versions | Stricter | 3.5.16 is now supported; three versions replace it. |
| `ReadLogTest` | As strict | It ignores the order of fields and the request id, and requires two more entries and the address. |
| `delete_stale_copies_early`, `once1_omit_the_keyspace_names` | As strict | The same defects in the new code; read, not run. |
| `ArrivalQueueTest`, `ModelCluster`, `find_files`, the S3 test's ports, and renamed interfaces | As strict | No assertion or limit changed. No existing drill's threshold changed. |

`audit/` is unchanged, so the independent checker sends no range conditions and reads no aggregates.
