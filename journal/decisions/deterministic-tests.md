# Deterministic and faster tests

Model-written, like the measurements. Unless stated, they ran on 4 of 32 cores while builds and other labs saturated the machine, so durations are upper bounds.

## The problem

`make test` took about 20 minutes on 32 cores: the build, then clang-tidy, then CTest, then the known-issue scripts. It also failed now and then.
One run of CTest at 160e5a6 took 750 s, and failed `Drill.hardware-changes`. Its per-test times showed where the time went:

| Part | Seconds, summed | Reserved CPUs each |
|---|---|---|
| 31 Python files with labs | 2,393; the two longest 326 and 305 | 4 |
| 33 drills, the audit and the dashboard | 1,533 | 4 |
| 18 regression scripts | 361 | 2 |
| 37 tests on real etcd members | 443 | 1 |
| The other 2,577 tests | about 1,280 | 1 |

No test had a `COST`, so the one-CPU tests filled each gap, and the wide tests ran last. The dashboard's test started after 500 s, and `test_resource_limits` then had the machine to itself.

## Changes

| Change | Its own gain |
|---|---|
| The known-issue scripts leave `make test`. | All their time. They checked nothing: in 22 of 23, the bug, its absence, a timeout and a failed set-up all passed. The script of E7 failed on a missing variable before it started a lab. |
| Lints run beside the tests, at idle priority. | clang-tidy needs 3 to 9 CPU seconds for each of 545 files, or about 100 s of the whole machine. The labs use about half of the CPUs that they reserve. |
| `COST` starts long tests first. | 595 to 456 s, in a model of CTest's scheduler with the durations above. The bound for the reserved CPUs is 443 s. |
| `PROCESSORS` follows measured use. | The bound falls from 566 to 443 s in that model. An idle lab uses 0.8 cores and reserves 2. A drill uses 1.9 and reserves 3; an overload drill uses 2.5 and reserves 4. The etcd and network tests now reserve 2. |
| Each Python class is a test, and so is each case of the long backup classes. | No Python test needs over about 115 s, where two files needed over 300 s. A lab starts in 1.1 s. |
| Temporary files are in memory, except for the storage and disk tests and the tests that inject power losses under load. | Removes the stalls that tests caused each other. In the failed drill, the median latency rose from 19 to 710 ms for three seconds, until its client's 40 connections were taken. A stall of the shared disk is the likely cause, but was not traced. In memory, the three drills that allow no failed request passed 12 of 12 runs, at twice their reserved density. |
| Each lab test has its own session. | With `sched_autogroup`, each process of a lab got the CPU share of all of CTest's children together. Six copies of a test with 60 client threads took 20 and 20 s with `setsid`, and 28 and 32 s without. 11 of 36 clients had no timeout, against 3 of 36. |

The rule of `make known-issues` is now that a script passes only if its bug shows. In one run on overloaded CPUs, 18 of 24 did. That is why they cannot be strict within `make test`.

## Result

`make test` on a fresh clone of 09c68b74 took 603 s on 32 cores, 530 s of them in CTest, for 2,920 tests. The lints ended within that time.
The compiler cache was warm, which saves up to about 100 s. Other builds and labs shared the machine, at a load average of up to 230, and one failing test held its CPUs for 256 s.
A run on an idle machine has not been measured. The Python labs are now the largest part, with 3,700 s at two CPUs each.

## Search for intermittent failures

| Tests | Load | Failures |
|---|---|---|
| Real etcd members, in memory | 10 at a time on 4 cores, five times their reserved density | 0 of 148 |
| Network, lab, workload, disk and storage | 12 at a time on 4 cores | 0 of 1,023 |
| Python tests of the API and monitoring | 4 or 5 labs on 4 cores | 0 of 109 |
| Regression scripts | 7 labs on 4 cores | 1 of 18: 60 TLS handshakes had to fit in 3 s. A test without a lab has replaced it. |

## Search with delayed threads

`ValueDamageTest.VerifierFindsDamageBehindCaches` failed once in CI at e47858ed. A library in `LD_PRELOAD` made it fail in 1 of 15 runs.
That library pauses a thread for 0.05 to 100 ms at a random 0.01 to 2% of its mutex operations, and at eight times that share of its file calls. It is not in the repository.

| Tests | Condition | Runs | Failures |
|---|---|---|---|
| GoogleTest programs in real time | At the lowest priority, on a saturated machine | 1,420 in memory, 288 on the disk | 0 |
| The same | Delayed threads | 3,268 | 3, of which one is the failure above |
| Storage and disk | Stalls of all writes, up to 3 s | 338 | 0 |
| Storage and disk | ThreadSanitizer | 346 | 1, and no data race |
| Labs | Mostly two on three CPUs, and over half with delayed threads | About 270 | 4, and those of the last paragraph |

Each cause was an order that the test assumed, and that the product does not promise.

| Test | Assumption | Now |
|---|---|---|
| `TransferTest.GarbageOfADiscardedCopy*` | The reclaimer searches within 500 ms. A later search rejects a chunk, which a replica would fetch again. | It waits until the reclaimer has freed later garbage. |
| `SegmentCompactionTest` | Segments have their normal size. One grows until its successor is ready, here to 5 MB. | The bound allows for the excess of one segment. |
| `LogRetentionTest.ReleasedRecords*` | The same; all entries were probably in the newest segment. | Another volume writes while the test waits. 11 of 300 runs needed that. |
| `damaged_log_reforks_split_child.py` | Both volumes split before either is flushed. This cause was inferred from the files' times in passing runs. | Each parent is compared with its own child. It shows the bug on 0.3.0 in 5 of 6 runs; the former script did in 4 of 4. |
| `damaged_value_costs_one_record.py` | A value in a file of the cells is applied. That file is a link to the log's, so a copy still had the value in memory, and supplied it. | It waits for two checkpoints. 2 of 5 runs failed before, and 0 of 7 after. |
| `outvoted_copy_answers.py` | The scrub starts within 2.5 s. Found by reading. | It waits for the start. 0.3.0 does not log that, so the script no longer runs there. |

`MemoryLimitTest` and three drills, which reserve four CPUs each, failed whenever two of them shared two CPUs. Alone on three CPUs, they passed all 5 runs.
`MemoryLimitTest` also failed 4 of 4 runs on one CPU with delayed threads. Its node then refuses clients as suspended, or cannot reach a peer. These tests are unchanged.

## Not done, and wrong guesses

| Idea | Result |
|---|---|
| A fake etcd member in virtual time | The start policy and the evidence already have tests without etcd. The other 37 tests check what etcd does with an edited log, a snapshot or a removed member, which a fake would only assume. With no failure in 148 runs, nothing justified a second model of etcd. N34's 8 failures in 116 runs came at 26 tests on 3 cores, which `PROCESSORS` now excludes. |
| A hook that pauses RocksDB's jobs | S32's test already waits for its condition, and no storage test failed. The hook would be product code without a failing test. |
| Replace about 110 sleeps by events | Nearly all sleeps within `make test` are the intervals of loops that wait for a condition. Most of the rest outlast a timeout of the product, or show that nothing happens. The fixed sleeps were mostly in the known-issue scripts, and in `follow_runbooks.py`. |
| A precompiled header for clang-tidy | Parsing fell from 2.9, 4.7 and 6.4 s to 0.7, 1.5 and 4.4 s for three files. clang-tidy's time stayed the same (3.1, 5.6 and 8.4 against 3.2, 4.8 and 8.1 s), probably because its matchers load the whole header. |
| Fewer clang-tidy checks | With one trivial check it still needs 75 to 100% of its time. |
| An idle lab is free | Its five etcd members use 0.43 cores, and its other processes 0.36, with their heartbeats every 50 ms. Seven idle labs saturate four cores, and a test of 20 s then needs minutes. |
